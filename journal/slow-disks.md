# A slow disk delays only bulk

## The problem
On disks of 5 MB/s, an urgent deploy of 1 kB took 1 s alone and 50 s beside a routine release of 120 MB, and the controllers went through four terms. Pieces and chunks are written to the page cache and then synced 64 MB at a time. A disk serves its queue in order, so the log's fsync waited up to 13 s behind each. An urgent piece also shared its fsync with all the pieces before it, and an urgent release its commit with all the chunks.

## What was built
- **Portions** (`platform/disk/pace`). Bulk data goes out by `sync_file_range`, one portion at a time, sized to take 50 ms: from 64 kB to 32 MB. After a late portion comes a write of 16 kB. If that is slow too, the disk has latency and not a low rate, and portions may take twice that.
- **Chunks push back.** `store.Put` waits while the disk is two portions behind, so any commit is short.
- **Pieces do not.** A window is dearer than page cache, so they are taken as they come. Urgent ones have files and a flusher of their own, in the same directory and format.

`edge/urgent-fix-passes-a-large-release-on-slow-disks`, on four cores of a busy machine. Each time includes a trial of 1 s.

| | Typical fix | Slowest | Further terms |
|---|--:|--:|--:|
| Before | | 50 s | 4 |
| Portions that grow fourfold from 1 MB, with a backlog of four | 3.5 s | 8 and 4.8 s | 0 |
| Twofold from 256 kB, with a backlog of two | 2.5 s | 4.4, 5.5 and 4.7 s | 0 |

The slowest of the middle row were probably first writes to a disk that had been idle. Its throttle passes a burst, which looks like a fast disk, and the backlog had grown to match. The routine release took about 52 s, where its 240 MB of pieces and chunks need 48.

What is left is the fsyncs that a deploy makes in a row, each of which waits for a portion or two.

A fast disk loses nothing that could be measured. Applying and committing 629 MB of random bytes took 1.7, 1.8, 1.9 and 2.0 s, and 1.7, 1.9, 1.9 and 1.9 s unpaced, in turn.

| Option | Verdict |
|---|---|
| `ionice`, or a control group's weights | Not built. Only some schedulers heed them, and fsyncs share the journal |
| Refuse pieces while the disk is behind | Not built. It would waste the window |
| A file of chunks for urgent releases | Not built. The backlog is 0.1 s |

## What is not covered
- A disk that turns slow at once, as a card does when its cache is full, stalls once for up to 64 MB.
- An agent's trees are not synced, and the kernel writes them back when it likes. This computer's throttle does not bind the kernel's own writes, so that was not measured.
