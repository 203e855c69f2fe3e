# A merge silently kept a deleted pass

**Found by** a tester of the operator's tools, who followed the manual to edit one site's contacts, and deleted the next. The answer was "Nothing changes."

**Cause.** `--merge` replaces the time that a file spans, as documented. Deleting the first or last row shortens that time.

**Fix.** Only in part: the rule stays, since scripts merge one week at a time. If a file repeats some contacts of a link, the command warns of those outside its span. The manual says how to cancel such a pass.

The rest is given up. A plan has passes on Monday and Friday, and a file repeats Monday's. If it is a copy without Friday, that pass must go. If it is a provider's Monday, merged again, or a copy that was cut down to the rows to edit, Friday must stay, or the site is cut off. The bytes are the same. A mark in exported files does not part the two copies, and a refusal would fail the repeated merge, which the manual of 3.0 allows.

**Cost.** The pass still stays until the operator does that.

**Tests.** `TestAFileReplacesOnlyWhatItCovers`.
