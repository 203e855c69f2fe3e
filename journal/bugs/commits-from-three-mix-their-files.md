# Commits from under 3.0 can still mix code and Files

**Found by** reading, and reproduced on the simulated site, with the record and the intents as 3.0 leaves them. **It is still open,** and no fix has been tried.

**Cause.** A cluster that ran 3.0 has not noted which commit its earlier Files were in. And a ground of 3.0 did not make the Files of required code required.

**A way to fix it.** The ground knows both. It could name a rollback's own Files in its intent, and make those Files required when it opens such a ledger.

**Tests.** `TestKnownBugOldCodeGetsNoFilesOfALaterCommitThatBeganUnderThree`, `TestKnownBugRequiredCodeThatThreeSavedGetsItsOwnFiles`.
