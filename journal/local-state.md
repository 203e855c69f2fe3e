# Local state on a full or damaged disk

**Problem.** Protocol logic runs on one loop that must never block, and can do nothing useful with a disk error. Pebble blocks its
callers when it cannot flush, and stops the process when it cannot write its log.

## Full disks

| Option | Verdict |
|---|---|
| Let the process die and be restarted | It cannot open its store again, so it cannot even answer a starting peer |
| Retry inside Pebble's file system, and write from the loop | The loop blocks once the memtables fill |
| Retry there, keep unwritten batches in an overlay that reads consult, and commit from one goroutine | Chosen |

The one writer merges whatever has gathered, which gives group commit: 86,000 synced writes a second from 64 writers, on five cores of a
loaded machine (`BenchmarkSyncedWrites`). Bare Pebble had measured 186,000 on all 32 cores. The loop is far below either.

The ballast is given up a thirty-second at a time. Released whole, it would be taken by the next chunk to arrive. On an 8 MiB tmpfs that
a rival refilled before every write, 1 MiB of ballast let 454 synced writes of 1 kB through. Then syncs waited, reads went on, and
nothing was lost when room returned.

With a 256 KiB memtable and no preallocation, 30 MB written over 100 kB of keys peaked at 2.1 MB on disk, ballast included.

## Damage
Pebble cannot tell damage near the end of its log from a write torn by a crash, and silently opens an older state. So the count of syncs
is stored in each synced batch, and written to a side file afterwards. That file is never ahead, needs no fsync, and exposes the loss.

Checking only on reads leaves damage in cold tables unseen until a peer that has lost its own disk takes a copy. That would turn two faults
hours apart into two at once. Tables are therefore read back every 20 minutes.

The format's version is a directory's name. In a file, damage to it could pass for a newer format, and the node would refuse to start.

## Agents
An agent holds a few kilobytes, and there are 8,000 of them. It rewrites one checksummed file at each sync, and has no goroutine while idle.
