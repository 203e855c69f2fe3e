# A wave never opened after the ground had gone back to 3.0

**Showed** to a tester of upgrades, with no fault. The wave waited for a canary that its commit had not changed.

**Cause.** Only a mark on the canary's step advanced it. 3.0 drops that mark, and opens no such wave.

**Fix.** Each new leader marks those steps again, and opens the waves that are due.

**Cost.** One more command for a leader that finds such a wave. While 3.0 leads, the wave still waits.

**Test.** `TestAWaveBehindAStandingCanaryOpensThoughThreeHasStoredThatAgain`.
