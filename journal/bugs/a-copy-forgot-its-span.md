# A pass that was deleted from the end of a copy stayed in the plan

**Showed** as a known issue of 3.1: `contacts get`, delete the first or last pass, `contacts apply --merge`. The pass stayed, with a warning. So did a direction's only pass, and a first pass without `--merge`.

**Cause.** A file's span was taken from the contacts that it still had.

**Fix.** A copy carries `#copy until TIME [FROM>TO ...]`, and stands for all that it had. The mark has no start, since a copy has every earlier contact.

**Options.** A comment line in CSV breaks readers that take the first line for the header. A column with the span in each row survives `grep`, so a script that picked one site's rows would cancel the rest. The mark therefore heads an empty column. A whole copy speaks only of the directions that it still names, for the same reason. Its time is spelt unlike a contact's, so that `grep -v` of a pass spares it. Guessing "this is an edited copy" from repeated contacts was rejected: a provider's overlapping weeks look the same.

The first fix marked a site's copy as having all that site's links. A tester showed that a copy by a token which sees only some of them then cancelled the rest, and so would a copy from before a new link. The mark now lists its links.

**Cost.** A copy that is trimmed to a few rows now cancels the other passes of those directions, unless its mark is deleted.

**Test.** `TestAnyPassThatIsDeletedFromACopyIsCancelled`, `TestACopyCancelsOnlyWhatItHad`.
