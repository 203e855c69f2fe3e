# `site revert` stopped a working app and started nothing

**Found by** testers of the earlier fixes, as two leads, and then shown by a test. The earlier release fitted only a machine that was drained, or that this leader had never heard. The same held for one that was down.

**Cause.** Such a machine excused the revert, so that the crew could order one while the app was down for lack of it. Nothing asked whether the app was working elsewhere.

**Fix.** If the app has a healthy instance, or is a scheduled job that can run, the earlier release must have a machine in reach and in service. Otherwise any machine that may fit will do. That replaces the rule about labels in reach.

**Cost.** The crew must bring that machine back, or enlist it, before such a revert.

**Test.** `TestARevertThatWouldStopWhatServesAndStartNothingIsRefused`.
