# The machines' share of a delivery

## The problem
[On a site of 200](where-the-time-goes.md), 80 of an install's 144 s, and 20 of an edit's 23, passed after the controllers had the release.

## Machines never followed a draft
Since 3.0, a leader was to tell likely machines to fetch chunks as it made them. It did so only if `Intent.Size` was at least 4 MiB, and the ground sets that field only for Lodestar's own upgrade. The test set it by hand. The machines' counters showed no byte before the last piece, and 3.1 does the same on one computer.

| Which releases to announce | Verdict |
|---|---|
| Put the size in every intent | Bytes on every link, for advice |
| By the patch's size | A patch of 300 kB can give 265 MB |
| Those still being applied after 100 ms | Chosen. It is the quantity that matters |

## Chunks on the LAN
Processor seconds for a gigabyte of the environment's chunks, each by itself, on a busy computer. SHA-256 took 0.95 there.

| Codec | Ratio | To pack | To unpack |
|---|--:|--:|--:|
| S2 | 2.23 | 3.2 | 1.1 |
| S2, better | 2.44 | 6.7 | 1.4 |
| zstd, fastest | 2.96 | 8.4 | 2.0 |

A gigabit takes 8 s for that gigabyte. A controller of two cores needs 4.2 s with zstd, while S2 leaves the wire's 3.6 s as the bound and costs each machine half as much. So it is S2.

We expected S2 to be nearly free, and meant to use it always. At three times the cost of a hash it is not, on loopback or ten gigabits. The sender cannot tell when it pays, since its socket takes a whole batch without waiting. So the receiver asks for it, once a peer has sent 4 MiB at under 160 MB/s. A chain's members keep the last 32 MiB as they came, and pass those on. Only a member whose follower has fallen further behind reads and packs again.

Storing chunks packed would also cut every disk's writes by more than half. It is a new format of the store, which a reinstalled older package would take for damage, so it was left for the work on patches in parts.

## Trees
Since [releases share no inode](bugs/releases-shared-inodes.md), an upgrade on ext4 wrote the whole release. Now it moves the unchanged files out of the tree of the release before the good one. That tree only made a second rollback quicker, and its chunks stay. The slot gives it up on the loop, so no start can have been prepared from it.

Seconds on one core of a busy computer, one run each. A full check of 1.9 s follows each.

| Laying out 1.2 GB | With no spare | With one |
|---|--:|--:|
| No file differs from the spare's | 3.6 | 0.8 |
| Six packages differ | 3.6 | 2.7 |

- A moved file gets a new time, unless the running release has it too. Otherwise a file that goes back to earlier bytes would go back in time, and caches would keep the bytes between.
- A tester found what that first cost: after a failed upgrade, the release before the good one had no files, so a rollback to it waited on a full disk. They are now laid out again when a rollout fails, unless the agent restarted during it.
- **An app's first upgrade has no spare,** and neither has a site of one computer, which keeps no tree of the release before. They still write it all. Copying a spare in idle time would hide that, at the price of a write that may never be needed. It was not built.

## What stands in the way
A first install is laid out only after its last chunk, since the manifest is the patch's last output. That is 5.3 s of writing and 1.9 s of checking on one core, three quarters of the former in the kernel. Patches in parts would let it overlap the link.
