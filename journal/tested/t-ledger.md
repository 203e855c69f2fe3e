# Testing the ledger, upgrades and going back

Real processes were used, unless it says "read".

## What held
- **Twenty submitters,** who repeated 40% of their request ids, while the leader was killed, frozen or emptied 52 times: at level 3, at level 2 beside a 25c844c replica, and across a raise whose leader was killed 60 ms after the command began.
  Of 2,719 ids, none had two answers, and each saved one is in the history once. The three ledgers ended equal, also after restarts.
  Six earlier runs found nothing either, but their script drew the victim at random, and four had no valid deploys. In two, a frozen replica ended just as the shell that had started it did; the log that was read shows an orderly stop. That did not recur.
- **The manual's upgrade** of a 25c844c fleet with secrets, a staged generation, a manual wave and fetches: up, back, up again, and raised. Then restores of a backup from level 3, one from level 2, and one made by 25c844c. In another run a webhook outlived the upgrade and a restore.
- **About twenty orders** of rollback, cancel and `apply`, with failures, holds, jobs and a cut link.

## Found, and fixed
| What | From a new fix? |
|---|---|
| A canary that succeeded and then died, or a scheduled job whose runs fail, halted its wave, but the next `apply` sent it everywhere. A retry that died too counted as the release's success. Read, then shown by a test | Two new rules did not meet |
| After a restore from before the raise, `remove lodestar` was taken for a raised cluster, which then reported it removed and went on running it. A cluster now states its level to a restored ground. Before its first report the removal is still taken; no node goes back, since each tries the program first | Yes: the guard went with the first level's code |
| A rollback or a cancellation behind a purge did not say that the data still goes. It names the pause that stops it | No |
| A cancellation lost an earlier staged deploy, or went back past an unreported `--to last-good`, with no word. It warns. Refusing would block the cancellation of a bad deploy on a guess | No |
| Each sound upgrade of a relay or the ground posted `rollout-stuck` | No |

## Left
- A recalled patch waits if the relay and the whole ground restart. It has a test and a row. Marking every patch as wanted again after such a restart would send delivered ones twice; that was only reasoned.
- An agent of a raised cluster that is killed at ten starts in a row falls back to 25c844c, which is given no work. It is shown, and by reading the agent tries again after 30 minutes. The installed program decides this. A deleted test forbade it for the levels before. No fix was tried, and it has no test yet.
- A controller's restart for an upgrade can post `controller-down` for two seconds. No fix was tried, and it has no test yet.
- After a rollback, a scheduled job reads `failed` until its next run. It has a test and a row.
- Two applies can race on a circle. By reading, the ledger refuses the deploy that would close it.
- Not tried: `apply --again` with images, 7496711 with a lagging replica, and the three leads on the ground in [testers.md](../testers.md).

## The time to save
Rollbacks sent to each replica in turn, on four cores of a machine with a load of 30 to 40. Old and new ran alternately.

| | 25c844c | Now |
|---|---|---|
| One client, median ms | 4.8, 5.3, 3.8 | 8.7, 7.3, 6.7 |
| One client, p99 ms | 9.0, 13.1, 8.9 | 19.4, 16.7, 15.4 |
| 50 clients, saves a second | 562, 464, 517 | 509, 588, 547 |
| 50 clients, p99 ms | 188, 213, 198 | 164, 139, 169 |

Under a load of 200, one client's medians were 8.7, 7.6 and 7.8 against 7.7, 16.2 and 12.2, and fifty saved 159, 135 and 138 a second against 257, 158 and 210.

## Second reading
The deleted tests of mixed versions served a running 7496711, or moved to `first_release_test.go`, but for two: the lost raise, which is back, and the agent above. The rescue test checks its exit code again.
The tests of spilling, exports, circles and waivers are as strict as before. That of the lifted hold now logs what 25c844c wrote too. The checker's rule for the quota has not changed.
