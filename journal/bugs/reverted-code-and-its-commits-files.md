# After a commit put back only the code, its Files ran under it on one site and hung on another

**Found by** a tester of the core, on real processes and with no fault. A site where both commits waited ran the old code on the new Files. On a canary, the Files stayed on probation for good.

**Cause.** The ground moved the waiting Files' tie to the old code's new number, which made them its own. Files on probation waited for code that would never return.

**Fix.** The Files keep the number of the code that they changed with. They stop waiting once a deploy of older code runs.

**Cost.** One field in the intent. Such Files pass with no user on them.

**Tests.** `TestWaitingFilesRememberTheirCodeWhenThatIsPutBack`, `TestFilesWhoseCodeWasPutBackPassWithoutIt`.
