# Code that had been rolled back alone kept Files that were cancelled

**Found by** a tester who read the fix for [pairing](code-runs-on-another-commits-files.md).

**Cause.** The cancellation left that code out, so it kept whatever it had.

**Fix.** It is bound afresh if its Files are the ones that are taken back. It gets its own commit's if the cluster has them, and otherwise the present ones.

**Cost.** None.

**Tests.** `TestCodeThatWasRolledBackAloneKeepsNoCancelledFiles`.
