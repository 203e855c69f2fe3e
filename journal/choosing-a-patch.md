# Choosing what to send for a release

## The problem
The ground must send the smallest of a byte-level patch, the missing chunks and plain compression, without building
each in full. Plain compression needs no build of its own: it is the chunk patch when no chunk is shared.

## Measured
Bytes, and seconds to build and check, on 8 cores of a shared machine, with the codec as it was at commit 6c8691b:

| Upgrade | Whole chunks | Patch, fast | Patch, best |
|---|---|---|---|
| big-typescript | 3,266,138 in 0.3 | 138,820 in 2.6 | 139,786 in 3.8 |
| c-postgres | 6,412,558 in 0.4 | 48,322 in 2.4 | 47,860 in 3.4 |
| go-etcd | 23,788,912 in 1.2 | 154,804 in 12.1 | 155,747 in 14.2 |
| go-kubectl | 8,604,028 in 0.8 | 3,835 in 7.0 | 3,808 in 12.3 |
| java-groovy | 5,421,734 in 0.1 | 124,919 in 3.6 | 124,229 in 4.7 |
| js-next | 1,205,681 in 0.2 | 40,685 in 1.6 | 41,401 in 3.0 |
| oci | 64,195,394 in 0.4 | 46,060 in 13.6 | 46,887 in 21.4 |
| py-env | 14,253,145 in 1.4 | 65,705 in 2.0 | 64,670 in 3.4 |
| rust-uv | 19,897,360 in 1.7 | 1,517,419 in 16.2 | 1,171,131 in 22.8 |

The best effort pays only on large patches, so little is lost by dropping it when a contact is near. Its time is roughly
a second for each 2 MiB of changed chunks, and that is the estimate used.

## The rival
The patch is built first. The chunk patch is then written until it is as long, which for an upgrade is almost at once.

At first the rival was only counted, and built again if it won, on the guess that it never would. It won on the first
large install tried (4 GB, mostly incompressible, at the fast effort), which was so encoded three times. It is now
written to disk as it is counted, which briefly takes the patch's size again.

## The check
The check applies the patch against a stand-in store that serves only the bases' chunks and those that the patch has
given. Applying it against the ground's own store would pass a patch that reads a chunk no cluster has.

## Memory of a large build
A 4 GB first install must not take any process above 512 MB. The ground's leader peaked at 720 MB.

The first guess was the codec's budget for units, 640 MB. Halving it changed nothing (703 MB), and a heap profile showed
why: eight zstd encoders, 384 MB together, each made afresh. After those were pooled the peak was 881 MB, now in the
units' buffers and their garbage. On 1.75 GB, of which 1 GB was random, in single runs:

| Units' budget | GOGC | Peak, fast / best effort |
|---|---|---|
| 640 MB | 100 | 880 / 1,026 MB |
| 640 MB | 25 | 621 / 700 MB |
| 256 MB | 100 | 615 / 712 MB |
| 256 MB | 25 | 399 / 442 MB |

All took 71 to 98 s on a busy machine. Both changes are needed, and are made only while a build has over 512 MiB of
changed chunks. Sending such installs as whole chunks would have taken 120 MB, but cost 19% more bytes on the corpus's
trees (264 against 221 MB). Two large builds at once can still pass the limit.

## What real processes showed that unit tests did not
- One damaged chunk in a base made the leader send the whole 6.8 MB release again, although the 42 kB repair was built.
  Its planner chose the old install patch where the followers chose the repair. Once mended, repair and upgrade together took 94 kB.
- While a first install waited for its contact, every new version got a whole-size patch as well as its small one:
  21 versions of 10 MB left 203 MB of patches on each replica. At 250 MB a version, that filled the machine's disk. After a change to the planner, the same run left 79 MB.
