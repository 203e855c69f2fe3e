# The way of the bytes, from the client to each machine

**The problem.** First installs took 2.3 times the best other tool's time, and a save of 1.2 GB took 15 to 19 s on separate computers.

**The answer.** Large saves are quicker, and the ground does about a fifth less for a large install. **The goal of 1.9 is missed:** installs take 2.16, 2.40 and 2.31 times the best tool's time.

## Where the time went

This is one profile of `fullsize env`'s install at 1099a391, on six cores at a load of 60 to 150. That inflates every figure, so only the shares count.

| Processor seconds | In all | The largest parts |
|---|--:|---|
| Client | 12 | Sending 2.0, hashing and cutting 2.0, reading 2.0 |
| Ground, until saved | 38 | Sockets 6.3, writing packs 6.5, hashing 3.5, TLS 3.0, the guess 1.0 |
| Ground, after that | 51 | zstd's encoder 27, the check 6 |
| Three controllers | 51 | Decoding 12, serving chunks 11, and 7 for two followers to copy the release |
| Relay; agent | 7; 11 | The agent's fetching 5.1, and laying out 3.3 |

On four computers of eight cores, the save took 15.1 s: 1.1 to read, 7.3 to upload, and 6.6 for the second copy. Of the upload, 6.3 s were one `pwrite` after another, under the store's lock. The copy came so late because [the upload was not passed on](bugs/upload-not-passed-on.md).

## What each change gains by itself

These are processor times on a busy computer, with old and new in turn.

| Change | Measured by | Before | After |
|---|---|--:|--:|
| A zstd encoder of our own, `brisk`, for the effort `raw` | MB a second, on 100 MB of the environment, in single runs | 66 to 82 | 178 to 195 |
| The same | Bytes of the installs of `env` and `go`, in MB | 302.8; 94.3 | 300.3; 93.3 |
| Whole buffers beneath TLS, `bulk`, with gathered answers | Seconds for a gigabyte on loopback, sender and receiver; medians of three | 1.28; 1.14 | 0.94; 0.79 |
| The same | Packets | 93,000 | 30,000 |
| Packs grow by 256 KiB | Seconds to write and sync a gigabyte, in a bare loop; median of three | 1.44 | 0.86 |
| A follower's packed chunks wait on disk | Seconds to serve a gigabyte to one that is far behind, without the socket; median of four | 2.3 | 1.0 |
| Four packs at once, the mended feed, and the guess and layers' check during the upload | Not timed apart. Seconds to save the install and the upgrade on separate computers | 15.1; 7.5 | 4.3; 2.5 |

The last row is one run each, and **the later one had other, quieter computers.** Its upload went at the disk's rate of 450 MB/s, and 0.45 s followed the last byte, for 6.6.

- **`brisk`** keeps nine more bits of each hash beside the position, so it seldom reads bytes that do not match, and its tables take half the cache. Its frames are standard. Streams under 256 KiB stay with the library.
- **The spill** takes at most 1 GiB, and a sixteenth of what is free beyond the reserve. Each file of 16 MiB goes once its records are taken.
- **The guess** reads some 500 new chunks, and then only the base. So the replica asks for those first. If it was against the wrong base, the deploy guesses again.

## Whole installs

531e4371 and 1f85584f ran `fullsize`'s five installs alternately, on eight cores of an EPYC that ran nothing else. The newer has other work too, among it the agent's. The peers ran only before the newer. The host withheld 121 s from the first old run, and 49 from the first new one. Upgrades were not timed.

| Seconds | Old | New | Ratio of medians | The save, old; new | The ground's processor, old; new |
|---|--:|--:|--:|--:|--:|
| `env` | 33.8, 13.1, 14.8 | 12.7, 15.1, 13.3 | 0.90 | 4.2; 3.4 | 42; 33 |
| `image` | 19.4, 20.9, 23.8 | 16.3, 20.1, 15.4 | 0.78 | 6.9; 5.1 | 46; 33 |
| `java` | 9.7, 9.0, 12.1 | 11.4, 7.4, 8.0 | 0.82 | 1.7; 1.4 | 29; 24 |
| `go` | 3.4, 3.4, 3.9 | 4.4, 2.7, 3.7 | 1.09 | 1.1; 1.1 | 10; 10 |
| `weights` | 8.2, 9.0, 7.4 | 8.7, 8.8, 9.4 | 1.07 | 1.6; 1.7 | 22; 24 |

The geometric mean is 0.92, and **every row's ranges overlap.** `go` and `weights` show no gain.

## What stands in the way

1. **The wait has moved to the site.** `env`'s patch is made 7 s after the deploy, for 9 to 11. But the agent's stage took 2.4 to 3.7 s, where the two undisturbed old runs took 1.0 and 2.2. In a loaded run the machine was still fetching for 3 s after the leader had the release, beside two followers' copies. Whether any change here also slowed it was not found.
2. **A follower that misses one piece copies the whole release** from the leader, just when the machine needs that. It happened in most loaded runs.
3. **Eight nodes share the cores.** `env` still takes 70 to 76 processor seconds, which is 9 s of eight cores, against the best tool's 5.
4. **`java` and `weights` need 3.3 to 3.5 s of link,** which begins only after the save. The best tool takes 3.6.

## Tried, or left

| Option | Why not |
|---|---|
| Lay files out as chunks arrive | Not built. The cores are 80% busy until the last chunk, so it would move the work and save little of it. On a site of 200, the last machine is the slowest one, which has no idle time. A draft also has no names for its chunks |
| Packs written with `O_DIRECT` | 0.36 s a gigabyte, but reading them back took up to 2.7 |
| Strides of 1 or 2 MiB; `fallocate` | 0.6 to 3.3 s, unsteadily; no gain |
| The library's fastest level | Three times as quick, for 9% more bytes |
| A smaller table in `brisk` | 10% quicker, for 2% more bytes |
| Leaving a slow machine for the one ahead of it | Not built. That one would then serve two, and only a large site could show whether the line stays stable |
