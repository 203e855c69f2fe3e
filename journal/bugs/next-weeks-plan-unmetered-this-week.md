# Next week's plan made this week's paid link free

**Found by** a tester of the operator's tools.

**How it showed.** A file that began in seven days did not mark a link as metered. A routine release crossed that link at once, and the output had not mentioned the mark.

**Cause.** A mark is for a whole link, and `FollowedBy` took it from the new file alone.

**Fix.** A link stays metered while it keeps a contact that was. `contacts apply` lists each change of a mark, and warns of one that must wait.

**Cost.** To lift the mark, the file must be applied again once it has begun.

**Test.** `TestAFileReplacesOnlyWhatItCovers`.
