# A start used files that the instance before had changed

**Showed as** `restart-checks-files-after-the-stop`.

**Cause.** The files were checked before the old instance was stopped, and again only if a second had passed.

**Fix.** An instance's exit outdates the check, whether that has ended or not. Nor is a start answered by a check that began before it asked.

**Cost.** A replica that is replaced is down for one more reading of its release.

**Tests.** `TestFilesAreCheckedAfterTheOldInstanceHasGone`, `TestNobodyIsAnsweredByACheckThatBeganBeforeTheyAsked`.
