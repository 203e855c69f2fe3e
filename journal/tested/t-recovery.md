# Testing replicas' data after a loss

The designs are in [After a loss](../after-a-loss.md) and [A site that is put back](../site-put-back.md). Fifteen scenarios ran on real processes, with bind mounts for disks.

## What held

No replica was wrongly kept waiting by an upgrade from 25c844c (programs replaced by hand, ten stateful apps), scaling down and up, a change to stateless and back, a failed first install, a purge and reinstall, agent restarts, power cuts, or a disk at `data/APP` or at `data`. The apps included one that writes nothing, a queue, and scheduled jobs.

A late mount starts the replica by itself, also after the machine is installed afresh. `adopt` took effect when all controllers were killed 0, 50 and 300 ms after it. Four lost keepers of nine were retired from the ground. A site that was put back caught up. A declaration beside three keepers on 25c844c kept the hold and the homes, and named the two real losses.

## Found and fixed

| Seen | From the new rules? | Fix |
|---|---|---|
| A container with a `VOLUME`, or one that runs as root, started empty without a word when its disk was not mounted. The volume's own directory, or the mark `%root`, counted as files | A gap in them | The data directory and each volume are judged alone (`agent/folder.go`) |
| An agent that restarted during a restore started the replica on half the files | A gap | The doubt is kept in the tags |
| Data was copied to a new disk, which was mounted over the original. When that failed to mount, the replica ran on the original. So did one whose discarded disk came back | A gap | The tags remember the folder that the replica last left |
| After a purge with one machine off, a stateful reinstall waited for that machine's data without end | Yes | A machine that missed the purge is not awaited |
| An agent's restart raised `data-lost` for a queue that ran on | Yes | An emptied folder counts only at a start |
| On the rig: the alerts of losses never ended at a site that restarts, or has a new loss, more often than daily. Their day was one timer in the leader's memory | Yes | The keepers record when each was heard |
| Admitted in the design: no `cluster-went-back` after a declaration, if the log had outgrown its old end | A gap | The ground compares reports of one epoch |
| From the drawn histories: an app that became stateful after an old home was retired had its live data set aside | Not compared | A retired home counts as one that the app has left |

For the third, I first thought of doubting every directory with a new identity. That would stop each replica that is moved to a larger disk, or put back from a copy of its files.

The console's Adopt and Discard worked, and now have a test.

## Left as it is

Each of these waits or warns where the machine cannot tell. `adopt` ends the waits.

- An app that has emptied its own directory raises `data-lost` at its next start, also after an orderly reboot. If its machine is put back from a copy of its files, it waits. Keeping one file avoids both.
- A replica whose directory is empty waits after its machine is installed afresh, even if that directory's disk was kept. An empty mount point looks the same.
- After going back to 25c844c, purging there, installing a version that writes nothing and upgrading again, the replica waits. That release leaves the new tags.
- A stateful app that is first deployed while the keepers are lost raises `data-lost`, though it never ran.

One window stays silent: a directory that is deleted between its inspection and the start, at most two seconds. My first console test fell into it, by not waiting for a restart.

## Drawn histories

| History | Judgement |
|---|---|
| 45683 | As documented. A replica that was scaled away lost its disk, and a lower one then took its machine. The checker expects that data to have been set aside |
| 47101 | It no longer fails |
| 54676 | A real fault of placement. When a stateful replica's agent restarts during a rollout, its seat leaves the budget, and the last healthy instance is stopped |
| 57446 | The checker's. A restart comes in the instant that a machine is switched on, after 30 minutes off. Two seconds later, it passes |

In seed 100000103 at 801e180, a cluster was never heard again. After changes of keys, its relay and the ground refused each other's signatures, on links that never close. That is what 1811691 describes. Of twelve reseedings of the case, nine fail there and none now.

## Second reading

Four of the six changed tests follow the new rules and are as strict. `TestANewEpochKeepsTheGoodRelease…` had stopped checking the good release in three rows, and now checks it in all. `TestWordOfACopy…` now checks that the hook waits for the ground's floors.

## A second tester

All eight fixes held on real processes at e563c1f, once each. The first three were replayed with the first tester's scripts, and the others with new ones. None was run without its fix, so the last two may have passed by another path.

One thing was not looked into. A site that was put back, and whose crew then held the app, showed `app-missing` for generation 2 while that waited there on hold.

Nothing under "Left as it is" had a fix that was small and sure. Two are now limits: the emptied directory, and the empty one after a reinstall. The rest are known issues.

| Fault | The fix that was not made |
|---|---|
| A false `data-lost` for a new app | Keep quiet if every machine kept its disk. An old disk would then hide a real loss |
| An emptied directory that is put back from a copy | Tag it as empty while the app runs. A power cut before the next inspection would leave new files unguarded |
| A purge under 25c844c | Tie each folder's tag to a purge. That needs a new tag. Its test plants the stale tag, and does not run that release |
| A deletion just before a start | Compare identities after the start. An app that remakes its own directory would raise an alert. Its test swaps the directory at the start |
| `cluster-went-back` in the leader's memory | Store it in the ledger, which is a new rule of level 3 |
