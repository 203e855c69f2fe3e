# A merge silently kept a deleted pass

**Found by** a tester of the operator's tools, who followed the manual to edit one site's contacts, and deleted the next. The answer was "Nothing changes."

**Cause.** `--merge` replaces the time that a file spans, as documented. Deleting the first or last row shortens that time.

**Fix.** Only in part: the rule stays, since scripts merge one week at a time. If a file repeats some contacts of a link, the command warns of those outside its span. The manual says how to cancel such a pass.

**Cost.** The pass still stays until the operator does that.

**Tests.** `TestAFileReplacesOnlyWhatItCovers`.
