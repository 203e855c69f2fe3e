# The save of a large release

Saving a directory of 1.2 GB took 6.0 s, against a limit of 1.5 for compressing it once and writing it. Profiles on four busy cores,
with the client and three replicas on them, gave these core-seconds.

| | Before | After |
|---|--:|--:|
| Client: compressing | 8.3 | 3.2 |
| Client: hashing, twice; cutting | 2.1; 0.8 | 2.3; 0.7 |
| Client: all | 14.4 | 10.2 |
| Replicas: hashing | 5.7 | 3.8 |
| Replicas: system calls | 4.3 | 4.9 |
| Replicas: all | 18.1 | 18.6 |

- **Batches are passed on as they come** (`upload/feed.go`). The copy used to begin at the submission, and the first replica read and hashed each chunk again
  for each peer. The peers now decompress instead, so the work is the same, but it overlaps the upload. Nothing counts as a copy until `Secure`, which fetches whatever was dropped.
- **The client stops compressing where that is slower** (`upload/gear.go`). It tries plain bytes only while the line waits for the compressors.
- Batches use pooled buffers. Unrolling the cutter's loop took it from 1,150 MB/s to 1,450.
- HTTP/2 allowed an upload 1 MB in each round trip, and now 4. That was not measured on a long line.

The first two were not measured apart. Together, by the method of [known layers](known-layers.md):

| Save, seconds | 2b1b8942 | 783b845d |
|---|--:|--:|
| Install | 6.0 (6.0 to 12.2) | 4.4 (4.2 to 4.5) |
| Three files edited | 1.2 (1.1 to 1.7) | 1.4 (1.2 to 1.9) |
| Six packages upgraded | 3.9 (3.7 to 6.0) | **7.4** (3.7 to 8.5) |

**The limit is far off, and the upgrade did not gain.** Its two slow runs took about the core-seconds of the quick one, so they were waiting. Another fleet was
writing to the same disk, and the store now paces its writes, but the cause was not found. With the ground alone, on four cores of a busy computer,
the upgrade took 8.8 and 7.5 s against one run of 9.5, and the install 10.7 and 8.7 against 13.0.

## What stands in the way

With everything on one computer, the install's save is about 29 core-seconds on busy cores, which is over 2 s of eight quiet ones however well it overlaps.
Each replica must hash and write 1.1 GB. The upload cannot begin until every file is hashed, since a deploy that would be refused is refused first.
An upgrade's guess takes a further 3 core-seconds after the upload. Storing the client's frames as they are would save the decompressing and two thirds of the writes.
