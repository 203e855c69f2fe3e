# Storing chunks and pieces

## The problem
Three things had to hold at once. A save may cost only a few fsyncs, since every wall second is lateness. Collection
must work on a full disk, because that is when it is needed. And a relay's directory must stay within its stated storage.

## Options
| Option | What was known | Verdict |
|---|---|---|
| A file for each chunk or piece | 1,300 synced writes a second, measured before the project began | Too slow by 70 times for a relay |
| Pebble for the bytes too | 186,000 small synced writes a second, measured likewise | Not built: deleting needs compaction, which needs free space and frees it late |
| Packs with compaction, as restic has | | Not built: copying survivors needs free space, and readers race with the move |
| Packs with holes punched | The figures in `docs/releases.md` | Chosen |

Punching never moves a byte, so a read takes no lock while it waits for the disk, and a sweep writes nothing that it
depends on. The price is a file system that can punch, and up to two blocks kept by a small survivor.

## What the order of writes has to be
- **A stale index is worse than none.** If a pack's index outlived a punched chunk, a restart would tell an uploader that
  it had the chunk, and a saved release would not be whole. So the index is deleted, durably, before the punch. Writing
  the new one is allowed to fail: the next start scans the pack.
- **A killed process leaves readable bytes that are not on disk.** A start therefore syncs whatever it scans.
- **A blob's key is logged after its bytes are synced.** Syncing both at once would save a round, but after a power cut a
  relay could list a piece that it does not have, and accept custody of it again without writing it.

## Pins
The first idea was a set of pinned sums for each upload. Instead each chunk records the last collection epoch in which
it was looked up, and a lease is just the epoch in which it began. Marking, pinning and deduplicating are then one
operation. The cost is that an idle upload delays the freeing of anything marked since it began, so an upload that meets
a disk error gives up its lease at once.

## How the syncs are checked
Copying a directory imitates a killed process, but not a power cut: nothing in such a test depends on an fsync.
The `Unsynced` tests ask the kernel, with `cachestat`, whether any page is still dirty after a commit. Removing the sync
of the pack, of a blob's bytes or of its key each made one fail. They do not see the order of the syncs, or directories.

## A number that misled
Full pieces first measured 0.8 GB/s. Unchanged, the same benchmark later gave 2.7 to 3.1 GB/s, beside 2.8 GB/s for
`dd conv=fsync`. The machine and its disk were shared on both occasions.
