# A release could start with damage that its disk took after the full check

**Showed** to a developer who read the promises' limits.

**Cause.** The full check comes up to two minutes ahead. The later ones compared only times of change, which a disk's own fault leaves alone.

**First fix.** After two seconds, a full check stood only while all the bytes were in the kernel's cache. That missed bytes which had left the cache, and which a backup or another instance had read back in, for up to two minutes (row 107).

## Reading again

| Option | Verdict |
|---|---|
| Count evictions in `/proc/vmstat` | `POSIX_FADV_DONTNEED`, which backups use, is counted nowhere |
| Keep each file mapped or locked, and ask which pages are still ours | Exact, but the whole release counts as the agent's memory, and Linux allows 65,530 mappings |
| The full check again | Simplest. It is slow where a processor has no SHA instructions, and a replica may be down meanwhile |
| **A keyed sum of the same bytes, taken just before the full check** | Built. Taken after it or beside it, the sum could seal damage in |

Each figure is the median of five, with the tree in the cache, on three cores with SHA instructions at a load of 30 to 50. It gives the seconds that passed, and then processor seconds.

| Check | 1 GB in 4 files | 2.8 GB of Go and libraries, 19,173 files | 112,000 small files |
|---|--:|--:|--:|
| Times of change alone | 0.00 / 0.00 | 0.03 / 0.07 | 0.09 / 0.21 |
| With the question to the cache, as before | 0.02 / 0.02 | 0.30 / 0.36 | 1.26 / 1.42 |
| **With the sum** | 0.17 / 0.38 | 0.56 / 1.01 | 0.29 / 0.67 |
| With the full check | 0.44 / 1.19 | 1.25 / 3.42 | 0.36 / 0.91 |

**Cost.** A new tree is read once more before its full check, and again in a turn that comes over two seconds later. That is 0.17 s for each gigabyte each time. Asking the cache was dearer than reading for small files.

**Gain.** The sum proves the bytes for as long as the agent runs, so a seal no longer expires, and a start no longer uses it up. An image's unchanged layers, an app's Files and each restart take the sum where they took the full check.

**Test.** `TestDamageInTheKernelsCacheIsFoundBeforeAStart` changes bytes through a mapping, which sets no new ctime.
