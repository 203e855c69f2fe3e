# A deploy that a restored ground saved under a slow clock never ran

**Found** by a review of the limits (K99), and shown by `conceded/second-restore-under-a-slow-clock-loses-no-deploy`.

**Showed.** One backup was restored twice, the second time under a clock that was eight minutes slow. A deploy was saved, and the cluster dropped it for the lost ground's.

**Cause.** Numbers after a vouching follow the clock, and nothing else can tell of a vouching that the backup lacks.

**Fix.** Once an admin has let the ground pass the other epoch, and a report shows that a cluster has dropped such a step, the ledger saves it again: required deploys first, and members of a change as one change. It waits for that report, since a site that never heard the lost ground may have run the first number, and a hook or a job would then run twice. It does nothing if the cluster had heard this ground before the other, which is then truly the later.

**Rejected.** Saving again at the first report, before the admin's word: a ground that another has replaced would then overrule that one.

**Cost.** The deploy has a second number on each cluster, and comes one round trip later. What is paused or waits for its wave is not saved again, since its waves belong to the first number; nor is a rollback or a purge. `generation-lost` still names those.

**Tests.** `TestWhatWasNumberedUnderASlowClockIsSavedAgain`.
