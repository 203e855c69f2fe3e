# Building on every computer

**Problem.** Only the leader made patches, eight at most, in 1 GiB. The brief's peak needs 19 to 52 cores.

**Replicas** take orders over their sessions, in protocol logic, so the simulator plays the same code under its faults. An attempt lasts no longer than its session.
A failure elsewhere narrows where a build is tried next, down to the leader, and only the leader's failures count towards giving up a base. A patch of under a second is made on the leader.

**Builders** are not members. The first idea was to let one fetch from the replicas, as an agent does, but every route on a replica's port would then have needed a guard.
Instead a replica pushes chunks with the operators' upload protocol, and reads the patch back. A builder's certificate can only answer, under a name that no member accepts. It needs no charter, and no replica needs a visit.

The replica checks the patch as it arrives, and bounds its format and size: one in a newer format would pass the check and fail on the site. Checking is a third of the work, so three replicas can serve about six builders of their size.
The draft is not buffered, since its maker and its checker share one budget of memory, and each could wait for the other.

**A slow computer never fails.** After four times its estimate an attempt is raced on an idle computer, and after sixteen on any. Racing at once would double the work whenever an estimate is low.

**A burst** of 24 first installs of 400 kB, at the best effort. With one core for each replica, they spent 29.7, 28.2 and 28.7 processor seconds: 2.9 times less than one would alone.
We had no six cores for three builders more. With the six processes on four cores, and so half a core for each builder, the busiest did 1/3.9 of the work, and the burst took 29 s for 37.
In the queue's own test, where each computer is as large and checks are free, it is over 5 times as fast. The check of a first install is nearer half of the work than a third.

**Saving beside building.** With every core making patches, a small deploy took 30 times as long. Go queues a goroutine that wakes behind every busy one, at 10 ms each, and a save wakes dozens in turn.

| Deploy of 100 bytes, replicas on 2, 1 and 1 cores | Median | Worst |
|---|--:|--:|
| Idle | 45 ms | 92 ms |
| Beside six builds | 1,518 ms | 1,631 ms |
| The same, with four threads for each core and four more | 128 ms | 205 ms |

With spare threads the kernel does the sharing, and it favours what has slept. A child process at a low priority would do better still, but it needs the chunk store across a socket, and would starve on a shared computer. Neither was a leader lost in these runs.

## Three builders more, on cores of their own
On a quiet machine, with one core for each process, a burst of 60 first installs of 200 kB, three times:

| | Seconds | Against one core |
|---|---|--:|
| Three replicas that share one core | 101.5, 101.7, 105.9 | 1 |
| Three replicas | 30.7, 32.3, 32.8 | 3.2 |
| With three builders | 26.2, 26.4, 26.8 | 3.9 |

The replicas worked for 24 s each, and the builders for 13. A builder counted as busy until its patch had been *checked*, and replicas took builds of their own while checks waited, which nobody else can do.
The queue's test had hidden both, since its checks were free. Now it has one in which each computer does one thing at a time, and half of the work is the check:

| In that test | Times as fast as one |
|---|--:|
| As it was | 4.86 |
| A builder is freed once it has sent its patch | 5.45 |
| A waiting check takes a build's room on its replica | 5.63 |

Letting more checks pile up changed nothing, and moving the builder's whole load to the replica gave 5.29, since that shut out builders too.
**The real burst was not run again on six cores,** so five times is still not shown on real processes.
