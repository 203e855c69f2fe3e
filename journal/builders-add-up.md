# Builders add up

**The problem.** Replicas checked every patch, which is a third of the work. In a burst of 14 upgrades of pandas, with seven builders of one core and three replicas that share another, 2.4 of the eight cores were busy.

## The design

A second builder checks the patch as it is made, and answers with the hash of all that it applied. If it refuses, stops answering or gives another hash, the replica checks the patch itself. That also says which of the two was wrong. A replica checks one patch in 16 at random, every urgent one, and the next eight of a builder that has failed.

Two builders that are wrong alike can get a bad patch shipped. The site rejects it, and whole chunks follow. A builder that checks itself would be cheaper by one copy of the release, but one bad memory chip would then pass its own work.

## Measured

Three runs of each, in turn, on a quiet computer.

| | Seconds | Replicas' processor seconds a release | Builders' | Cores busy |
|---|--:|--:|--:|--:|
| Release 3.1 | 89.6, 83.9, 58.6 | 6.3, 6.0, 4.2 | 8.5, 8.3, 6.4 | 2.3 to 2.5 |
| Now | 35.8, 30.4, 27.0 | 1.1, 1.3, 0.7 | 10.9, 8.4, 8.2 | 4.4 to 4.7 |

That is 2.8 times the releases an hour by the medians, and 2.2 in the worst pair. The builders' 115 processor seconds would take 16 s on seven cores. The rest is the deploys, which come one after another, and the tail: the last patch takes 9 s alone, since its check follows its making.

The steps were seen with eight upgrades on a busy computer, in single runs:

| | Replicas' processor seconds a release |
|---|--:|
| Whichever is less busy checks, a replica or a builder | 7.8 |
| Builders check | 2.4, of which 0.9 compressed releases for them and 0.8 was the guess |
| Builders are sent plain chunks | As above, on the quiet computer |

## What failed

- **Letting the least busy computer check.** The replicas looked idle, since nothing counts their uploads, and took six checks of eight. Builders now check whenever they have more cores than the replicas.
- **Always letting builders check.** Three builders beside three replicas then did the work of 5.45 computers, and not 5.5 or more.
- **Sending a raw install to a builder.** Sending takes longer than making. The leader now makes a patch itself if it is idle and the copy back would add a quarter.

Plain chunks cost time on a slow network: by arithmetic, 1.2 GB takes 10 s at 1 Gbit/s, and not 3. The queue counts on 100 MB/s, and keeps such a build on a replica.

## Finished parts

At the slow efforts, each unit is kept in a file as it is finished, with a checksum and no sync. A computer tells the leader which patches it has begun, and gets them back. A patch of one large program is one unit, so it gains nothing until that is finished.

## Not done

A build still runs in the replica's own process. Its units take memory from a budget, or go to disk, but nothing stops a mistake in those estimates from ending the replica. A child process would, and needs a way to read the chunk store.

## The figure that this outdates

With 3.0, three replicas on machines of two cores made the patches for 72 first installs of 400 kB. Three bursts took 30 to 33 s with no builders, 18 to 20 s with three, and 20 to 21 s with six. The replicas were 82 to 96% busy throughout, since they checked every patch.
