# The site of 200, before and after the work on speed

**The question for many machines,** [written before any was borrowed](the-full-day.md): on the same computers, what has the work on speed gained for the brief's largest site, with real software?

The method and the releases are [those of the earlier runs](where-the-time-goes.md#one-site-of-200-machines-before-the-work). PyTorch's 1.2 GB, in 25,000 entries, is installed on 200 machines of one core, over 100 Mbit/s. Then six packages are upgraded, and then three files are edited. Release 4.0 and 00e00f41 took turns on the same 208 computers, three times each, with 4.0 first and a new fleet each time.

The machines' SHA-256 ran at 0.74 to 1.75 GB/s (median 1.56), and their synced writes at 203 to 618 MB/s (356). Their network ran in tunnels on their own cores, which makes each byte dearer than on a real LAN. During all but the first run, 48 other computers of the same pool played [a day of the fleet](the-full-day.md).

Each deploy came 20 s after the one before was shown. The newer program [prepares a spare tree](spare-trees.md) in that time, which took one machine 4.5 s and is in no figure here. A deploy that comes at once was not timed.

| | Install, 4.0 | Install, after | Upgrade, 4.0 | Upgrade, after | Edit, 4.0 | Edit, after |
|---|--:|--:|--:|--:|--:|--:|
| **Seconds until all was shown, each run** | **75, 62, 68** | **69, 53, 52** | **53, 51, 55** | **41, 41, 67** | **20.3, 20.9, 18.3** | **8.2, 6.7, 5.6** |
| **The limit** | 26 | 26 | 6.9 | 6.8 | 1.7 | 1.7 |
| Times the limit: median, worst | 2.6, 2.9 | 2.0, 2.7 | 7.7, 7.9 | 6.1, 9.8 | 12, 12 | 3.9, 4.8 |
| The goal | | 3 | | 5 | | 6 |
| *Seconds from the deploy, as medians of the three runs* | | | | | | |
| Saved | 9.9 | 5.3 | 5.1 | 3.2 | 1.1 | 0.9 |
| Patch made and checked | 13.3 | 7.9 | 8.1 | 6.6 | 1.2 | 1.1 |
| Release rebuilt at the site | 36.4 | 31.6 | 13.6 | 11.6 | 1.2 | 1.1 |
| Verified and started: half, 90%, last | 54, 60, 67 | 43, 49, 51 | 40, 44, 52 | 31, 35, 40 | 12.5, 14.9, 19.9 | 4.2, 5.1, 6.3 |
| *Until 90% had started, % of the time: computing, disk, withheld, idle* | | | | | | |
| Client | 5, 0, 0, 94 | 6, 0, 0, 93 | 5, 0, 0, 95 | 5, 0, 0, 95 | 5, 0, 0, 95 | 8, 0, 0, 92 |
| Ground | 6, 0, 0, 94 | 6, 0, 1, 93 | 5, 0, 0, 94 | 6, 0, 1, 93 | 2, 0, 2, 96 | 2, 0, 0, 98 |
| Controllers | 33, 1, 7, 59 | 34, 1, 3, 62 | 25, 0, 4, 71 | 27, 0, 4, 69 | 19, 0, 3, 78 | 32, 0, 6, 60 |
| Machines | 41, 0, 5, 54 | 40, 1, 4, 55 | 44, 0, 4, 51 | 36, 3, 3, 58 | 64, 12, 3, 20 | 34, 1, 2, 64 |
| MB that each machine received, and wrote | 549; 2,170 | 549; 2,200 | 254; 1,839 | 254; 1,139 | 2; 889 | 2; 7 |
| *Seconds after the site had the release (of those, computing and withheld)* | | | | | | |
| A machine of the middle tenth | 17 (12.5, 1.3) | 12 (8.6, 0.7) | 26 (17.9, 1.4) | 20 (11.3, 0.9) | 11.3 (8.4, 0.3) | 3.1 (1.6, 0.1) |
| One of the last tenth | 27 (16.3, 2.8) | 18 (12.7, 1.4) | 32 (20.5, 2.9) | 25 (14.0, 3.4) | 15.1 (11.2, 1.0) | 4.4 (1.9, 0.2) |

The limit is the last hop's time for the patch (24 s for 300 MB, 5.1 s for 64 MB), plus the slowest machine's hash of the release (1.6 s), plus the client's (0.1 s). Sending counts as computing, tunnels included.

**The median install takes 0.77 of 4.0's time, the upgrade 0.77 and the edit 0.33.** The upgrade misses its goal, and one of its three runs was slower than any of 4.0's. On these computers 4.0 already met the install's goal, which was set from a single run on slower ones. Each program's first install was its slowest.

## Why the last were last
- **One stalled disk held up a quarter of the site.** In the upgrade that took 67 s, one machine waited for its disk for 28 s on end. Another 51 received nothing for 23 s, and all went on in the second in which it did. Those 52 started at 55 to 65 s, and the others by 37 s. By the code, a machine leaves its place in line only if the one ahead answers no probe, or sends nothing for 30 s, and a machine with a stalled disk still answers. The line's order was not logged. Release 4.0 has the same rule, and [the 59 machines that once heard nothing for 25 s](where-the-time-goes.md#the-site-of-200-again-with-patches-in-parts) fit it. **This is not mended.** A mend would bring the 51 forward, but not the stalled machine itself.
- **Otherwise the last machine was a slow one.** In the newer program's large deliveries it computed for 13 to 27 s after the site had the release, against the middle tenth's 9 to 11, and its host withheld 4 to 13 s more.

## What stands in the way of twice the limit
That would be 52, 14 and 3.4 s. These are read from each second's samples of the first run of 00e00f41.

1. **A line moves at 15 to 20 MB/s,** with its machines 65 to 75% busy. In the upgrade, the middle machine had its last bytes 15 s after the site had the release.
2. **Files are laid out only then,** which took a machine 6 s in both the install and the upgrade. The upgrade's 11 s of processor are most of twice the limit by themselves.
3. **Every machine fetches the whole manifest,** of 1.9 MB, from a controller. In the edit one controller sent 360 MB of them in 3 s, and the middle machine was idle for 2.4 of its 4.2 s. In the upgrade, chunks slowed from 11 MB/s to 2 or 3 for four seconds, about when the manifests went.
4. **The link is idle for the first 6 to 9 s** of an install, until the release is saved and the patch's first parts are made.

The client also sent more in the install: 425 to 1,095 MB, against 366 to 531. It stops compressing where plain bytes are as quick, and the run with the most had the slowest save.

## The save on a real network
The client and each replica had a computer of 8 cores. One TCP stream between them carried 85 to 110 MB/s, and a disk took 400 MB/s. A copy of the program that logs each request gave these, in one run each. **The two columns are from different computers,** so the table above has the fair comparison.

| Seconds of the install's save | 1099a391 | 00bcf03b |
|---|--:|--:|
| Reading, and the trial | 1.1 | 1.3 |
| The upload | 7.3 | 2.5 |
| The submission, which waits for a second copy | 6.6 | 0.4 |
| All | 15.1 | 4.3 |

- **No batch was passed on to the other replicas,** since [their disks were over nine tenths full](bugs/upload-not-passed-on.md). They fetched 1.1 GB each afterwards, uncompressed.
- **The upload waited for one lock.** The replica spent 6.3 s of it writing chunks, one at a time, while the client used 1.3 of its 8 cores.

[Both were mended](the-bytes-way.md).
