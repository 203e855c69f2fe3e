# A deploy that a restored ground saved under a slow clock never ran

**Found** by a review of the limits (K99), and shown by `conceded/second-restore-under-a-slow-clock-loses-no-deploy`.

**Showed.** One backup was restored twice, the second time under a clock that was eight minutes slow. A deploy was saved, and the cluster dropped it for the lost ground's.

**Cause.** Numbers after a vouching follow the clock, and nothing else can tell of a vouching that the backup lacks.

**Fix.** When a report shows that a cluster has dropped such a step, the ledger saves it again: required deploys first, and a change as a whole. It waits for that report, since a site that never heard the lost ground may have run the first number, and a hook or a job would then run twice. Meanwhile it sends no such step, and refuses a deploy behind a required one. It does nothing if the cluster had heard this ground before the other, which is then truly the later.

**A wrong guess.** The first version also waited for `fleet apply --move-ground`, lest a replaced ground overrule its successor. A tester showed that a deploy in between skipped a required one. The same tester saw the rest of a change start on the lost ground's database, since only the dropped members were saved again, and a hotfix come without its first generation. Withholding the rest's first numbers was not enough, since a copy was on its way: they are paused.

**Cost.** The deploy has a second number on each cluster. Later waves halt behind a canary that is saved again. What is paused or waits for its wave is not saved again, since its waves belong to the first number; nor is a rollback or a purge. `generation-lost` still names those.

**Tests.** `TestWhatWasNumberedUnderASlowClockIsSavedAgain` and `TestAChangeThatWasNumberedUnderASlowClockKeepsItsOrder`.
