# A replaced wave was called staged and paused

**Found by** a tester of pipelines. A second commit replaced one whose wave had not opened.

**Cause.** A cluster reports any intent that the ground holds back as paused, and status repeated that for all but the newest generation.

**Fix.** `reportedWait` says that it was withdrawn, or that its wave has not opened.

**Cost.** None.

**Tests.** `TestAWaveThatNobodyPausedIsNotCalledPaused`.
