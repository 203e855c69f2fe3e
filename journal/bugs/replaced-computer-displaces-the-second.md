# A replaced computer displaced the one that had taken over

**Found by** a tester of sites, on real processes. After a reported takeover, the first computer returned and reached only the ground. The two began 48 epochs in 35 seconds, both made the scheduled runs, and a stateful replica ran on both.

**Cause.** The first took the second's reports for a sign that its own disk had gone back. It began a higher epoch, and the ground's answer ended its wait for the second.

**Fix.** While it has not heard the second, it begins no epoch over a later one. It goes on once the second answers or is retired, or the crew insists. An answer that names the second as the keeper ends no wait.

**Cost.** A first computer that is put back to before an epoch, while the second is off, needs one of those too.

**Tests.** `TestAReplacedComputerThatReachesOnlyTheGroundDisplacesNobody`, `TestAReplacedComputerAsksTheGroundOnceTheOtherIsGone`. A tester of this fix started an older generation in the moment between the end of the wait and the record of the doubt: `TestAReplacedComputerPermitsNothingWhileItRecordsItsDoubt`.
