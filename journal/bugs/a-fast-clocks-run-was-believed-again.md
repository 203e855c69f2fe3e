# A run under a fast clock was believed again as its date came near

**Showed** to a tester of the core. A daily job ran two hours early under a fast clock, which the ground then showed to be wrong. It did not run at its time.

**Cause.** The run's date was disbelieved only while it lay over an hour ahead, and that verdict was not stored.

**Fix.** The keepers record the run again without that date (`redatedRun`).

**Cost.** One record. Status then dates the run at the correction.

**Test.** `TestAJobRunsAtItsTimeOnceAFastClockIsShownWrong`.
