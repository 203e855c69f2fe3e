# Flipping bits, and upgrading in the simulator

## The problem
Fifty thousand seeds passed, but they left much out. A corrupt disk always lost all of a node's state, at once. Only relays upgraded, through a stand-in for the real code.
No fault named a standby, the crew never overrode, and no op was a wave, a job or a fetch. Seeds from 10,000,001 draw all of that with the older faults. Lower seeds draw what they did.

## Flipped bits
| Option | Verdict |
|---|---|
| Flip bytes in the simulated KV | No real store returns them, so this would test decoders against input that they never get |
| Run the real stores under the simulator | They have goroutines and a clock of their own, so a seed would not replay |
| Give each store's flip the effect that a test of the real one shows | Chosen |

| Store | Effect | Shown by |
|---|---|---|
| Pebble's tables | The process stops at its next read of the record, or within 20 minutes, and starts with no state | `TestDamageWhileOpen` |
| Its log | The same, at the next start | `TestDamageAtRest` |
| The end of its log, with a power cut | The last syncs vanish, and nothing tells | `TestAfterAPowerCutAFlippedBit…` |
| An agent's slots; its keeper's values | That file alone is empty at the next start | `TestAnyDamageGivesAnEmptyKV` |
| A piece; a row of their list | It is gone when read. It is gone at the next start, or a deleted one is back | `TestDamageCostsOnlyWhatItTouches` |
| A chunk, manifest, patch or laid-out file | Found when it is used or scrubbed | `TestADamagedManifestOrIndex` and others |
| An instance's record | The next agent ends the instance | `TestAnInstanceWithADamagedRecordIsEnded` |
| An upgrade's files; the tags of apps' data | Real bits flip, under the real checksum or a number that is written twice | |

The third row was guessed wrong twice: first as the last sync alone, then as Pebble's last block of 32 KiB. The test showed that Pebble takes damage anywhere in its newest log for a torn write.
Only our count of syncs tells otherwise, and a power cut may leave that behind. So a flip can make a disk a little older, which is a kind of old disk that no seed had drawn. It broke nothing.

The checker hears of a flip only when the node has lost something by it. Told at the flip, it would have excused the hour in which the damage lay hidden.

## Upgrades
A stand-in for each role would have tested the stand-in. The real logic had goroutines, files and HTTP in it, so it was moved onto the loop, behind a `Disk` and a `Group`.
The simulator supplies only the files and the trial's two processes. The relay's `Program` interface went with its stand-in.

| Found | Change |
|---|---|
| A trial that failed for a passing cause, such as a partition, barred that program for good. A wiped node then stayed on the installed one. 5 of the first 200 seeds | It tries again after 30 minutes, doubling to 16 hours |
| An agent that restarted for its trial was taken for lost, so the next machine got the program too. The surplus trial was then withdrawn | It keeps its turn for 130 s. A first upgrade, which began on every machine at once, now takes turns too |
| A withdrawn trial counted as a failure, and failed a sound upgrade | The candidate says `withdrawn` |
| Between two programs, an agent went back to the installed one | Only one that is told that nothing should run does. Asking whether it had a version was not enough: a slot can be lost |
| An agent woke from five hours' freeze to an order to run nothing, and went back to the installed program although two later ones were good. Seed 50003555 | The order must stand for 5 s, with a leader in reach, no freeze and no fetch |
| An agent's program and its depot's copy were both damaged, and the one repair met a partition. It waited for good on the installed program. Seed 50034376 | A trial that cannot begin ends the instance as refused, so the next start fetches the release |
| An agent that could not run the last good program kept the others from going back to it | It no longer counts as unavailable |
| A damaged copy of a candidate failed the whole site's upgrade | It is installed again |
| A restored ground began an upgrade older than one that it had tried since the backup | It gets a floor, as a relay does |
| A restored ground began its last good upgrade again as new, and a partition in that trial sent it back to the installed program. This was first put down to a backup that was too old, and excused in the checker; the backup's time showed otherwise | It goes by the outcomes in its ledger |
| A one-off whose answer a restored ground had lost stayed open for good | The cluster says that it was answered before |
| Two old disks took the log back behind the agents' term, so none obeyed the leader. The override and the ground's declaration both waited for one that did | A session with a machine is enough |
| After a new epoch, a fetch was told that the app had never run | A one-off waits until the log has learnt its app from the keepers |

Retrying only a program that the site has settled on would be more exact than a rest. But relays, replicas, standbys and agents each learn that in another way, and a rest needs none of them.

## Can the checks fail?
Each row is one deliberate edit, played on the first 100 seeds, which the unedited code passes.

| Breakage | Seeds that failed | Caught as |
|---|---|---|
| Replicas take no turns | 46 | One stopped while another was away |
| One replica's proof settles an upgrade | 43 | Shown as running too soon |
| A relay does not ask the ground after a start | 3 | Upgrade 2 after 3 |
| An upgrade's files are believed without their checksum | 2 | A node that cannot start |
| A failed program is never tried again | 0, then 2 of 400 | A node ends on another program |
| A restarting agent loses its turn | 0, then 1 of 400 | Six agents on trial at once |
| An agent between two programs goes back | 0, then 3 of 400 | The installed program after a good one |
| No standby takes a place | 11 | The run ends with the wrong instances or data |
| The override declares nothing | 3 | Never delivered |
| A gate opens with no ticket | 27 | A wave began too soon |
| The crew's hold is ignored | 5 | A generation began during it |
| A job runs whether or not it is due | 11 | Twice for one time of its schedule |
| A file's parts are stored in reverse | 2 | Bytes that no machine had |
| A keeper is sure of any disk | **0** | Only by the keepers' own tests. Too many others remember |

One seed of each of the three rare ones is saved.

## Not drawn
Flips in the installed files: the program, `node.yaml`, `keys` and `charter`. The last two are refused by their checksums, and the node stays down.
Programs of different levels: every simulated program is this one. Tests on real processes mix it with 7496711.

## The large sweeps
Each used fresh seeds of the widest range.

| Commit | Seeds | Failed |
|---|--:|--:|
| 215b4cb | 19,200 | 1 |
| bf1124a | 50,100 | 15 |
| 9fb74b1 | 50,070 | 7 |
| f54ec7a | 50,070 | 5 |

The last five are 70008658, 70020055, 70020456, 70023107 and 70032894. They and 60046490 have since been traced, and all but 70008658 mended: see `override-gave-up-too-much`, `floors-of-a-failed-declaration`, `upgrade-from-an-old-disk` and `fetch-before-the-slots` in [bugs/](bugs/).

## Six fresh seeds whose checker lacks a case

Each was read from its record, and none was traced further. The product seems to have done what the manual says, and no checker was changed.

| Seed | What happened |
|---|---|
| 91100559 | Code was rolled back past six later Files, and waits for its own, as its note says. A `Look` does not have the releases that are held |
| 91101104 | The ground declared a roster for a wiped controller that was split from the others, so a required hook waited for an operator |
| 91101714 | A plain rollback was refused, and named `--to`. The checker takes any refusal for the quota's |
| 510012 | A site that was put back had no release left to return to, and failed the rollback by name |
| 59008 | The run ended 20 minutes after a site returned from its image, with no report of it shown |
| 610034 | A site of two gave a crate up once the ground had it, since its second computer was cut off. The first then lost its disk. The ground has the file, and [never sends one back](../README.md#known-issues); the checker expects two copies at the site. Seed 580237 ends alike with no computer cut off, and is not traced, so the README lists both |

History 94465 of `TestRollbackAndCancelAgreeWithANaiveModel` is of this kind too. Two deploys wait in a freeze, the freeze ends, the second is cancelled, and a rollback follows. The ledger names the first, which the cancellation already wants. The model expects a refusal, since it still takes that one for superseded in the freeze.
