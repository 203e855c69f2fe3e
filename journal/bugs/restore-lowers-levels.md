# A backup from before a raise turned encryption off

**Showed as** a run of real processes: a fleet from 7496711 was backed up, raised and restored. The next release and its `env` lay in the clear on the relay's disk.

**Cause.** The restored ledger has the old levels, and nothing on the ground says that they were ever higher.

**Fix.** A site keeps each level that an earlier charter gave. After a vouching that may have lost commands, the ground sends a cluster of level 1 no intent, patch, one-off or media, except for upgrades, which are public. That ends with a raise, with an admin's `--keep-levels`, or with a fresh report from a program that cannot have been raised. An encrypted report proves a raise, and starts the same wait even if nobody vouched.

| Not chosen | Why |
|---|---|
| Get the charter back | Built and taken out: no relay returns one, and the first deploy can precede any contact |
| Take any clear report as proof | The raise may have been lost before it reached the cluster |
| Note the raise beside the keys | That disk is lost too, and `levels raise` knows no fleet directory |
| Encrypt while in doubt | 7496711 could not read it, and a ground that is not raised must stay able to go back |

**Cost.** In a fleet that was never raised, delivery after a restore waits a round trip, or for the flag, and what was on its way may be sent again. The ledger has two more remarks. A replica that runs 7496711 knows none of this. If a raised cluster also loses every disk, and so runs 7496711 with no memory of its upgrade, it is taken for one that was never raised.

**Tests.** `TestAGroundRestoredFromBeforeARaiseSendsNothingInTheClear`, `TestARestoredGroundServesClustersThatWereNeverRaised`, `TestWhatALedgerThatMayHaveLostARaiseSends`, `TestALaterCharterLowersNoLevel`. The first replaces a test that asked for the charter back.
