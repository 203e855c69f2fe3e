# A scheduled run was skipped in silence after a loss of disks

**Showed** to a tester of the core. A daily job fell due while its site awaited the ground's answer to a lost disk. It made no run that day, and nothing said so.

**Cause.** The schedule began anew with the record. Only an override made the cluster look for a time that it had passed over.

**Fix.** The ground's answer says when the job last ran, or else when it settled (`Floor.Attended`). If a time has passed since, its run is called `unknown`, which raises `job-failed`.

**Cost.** One field, which 3.0 skips. The run is not made up for, since the lost disks may have made it. That stays among the known issues.

**Test.** `TestARunThatFellDueWhileEveryDiskWasLostIsNamed` and `TestAnEpochSaysWhenAJobLastRan`.
