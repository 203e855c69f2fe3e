# What a first install may draw on

## The problem
At 7496711 Helm's image took 8.36 MB to install beside kubectl's, though the same engine made 4.55 MB when kubectl's was named as its base.
Other apps' releases were chosen only by the whole chunks that they shared with the new one, and were never opened. Two programs linked from the same
libraries share almost no run of 16 KiB. And only the first 16 apps of a cluster, by name, were considered at all.

## Choosing among the cluster's releases
| Option | Verdict |
|---|---|
| Open them all, and let the engine pair files | The ground would hash every file that the cluster holds, for each new app, and the cluster would have to keep them all |
| An index of every release's content, kept on disk | A stored format, work at each upload, and a size that follows the fleet's history. Not built |
| A MinHash of each release | It measures how alike two sets are. A program of 50 MB inside an image of 4 GB scores nothing. Not built |
| Fingerprints of the whole target, and of a sample of each other | Chosen. One side may be sampled without bias if the other is whole, and a chunk is picked by its own hash, so every replica picks the same |

A fingerprint is a hash of 32 bytes, kept for one position in 2,048. A sample is a sixteenth of a release, from 4 to 32 MiB, and stays in memory for as long as the release is stored.
Samples cannot tell whether a second release adds anything to the first, since they lie in different places. So the best is then read whole, and its fingerprints are struck from
the target's. At most six are read and three kept. The work follows the number of apps on one cluster, and not what the ground holds.
A gzip or zstd file is read through its compression, from its start, which serves images that were stored before they were inflated.

## Pairing files
We expected the engine's sketch, which sees only a file's first 2 MB, to pick badly among several Go programs, whose runtimes come first. It did not matter.
Docker Compose (32 MB, not tuned on), with `patch make` at 21bef13:

| Beside | Bytes |
|---|--:|
| busybox | 6.43 MB |
| rclone; SeaweedFS; Vault, each alone | 4.63; 4.62; 4.67 MB |
| One image with those three, Node.js and the Go toolchain | 4.63 MB |

So pairing was left alone. A file still has one partner; several were not tried.

## Effort
Through `lab up` the first result was 6.73 MB, at `--speed` 10 and 100 on a link of 256 kbit/s. The planner had chosen the fast effort, whose rates are those of files with no partner.

| Effort | Bytes | Processor time, with the check |
|---|--:|--:|
| Fast | 6.73 MB | 53 s |
| Quick | 3.76 MB | 130 s |
| Best | 3.76 MB | 135 s |

Fast is barely fast here, since it matches addresses all the same. From dd75eb7, an install with a related release gets at least Quick, whose extra time is bounded.
That gave 3.78 MB through `deploy`. It loses where processor time is dear: at `--speed 100` the app ran after 102 wall seconds, against 34, though the machine's load had about doubled in between.
At real speed on that link, the 3 MB are 93 s, and the extra processor time is about 20 s on four cores.
