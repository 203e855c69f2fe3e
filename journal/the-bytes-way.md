# The way of the bytes, from the client to each machine

**The problem.** First installs took 2.3 times the best other tool's time. With the whole fleet on a few cores, a delivery is bound by its processor seconds, and on a site of 200 by those of the slowest machine in each chain.

## What each change gains by itself

| Change | Measured by | Before | After |
|---|---|--:|--:|
| A zstd encoder of our own, `brisk` | MB a processor second, on 100 MB of the environment | 82 | 178 |
| Whole buffers beneath TLS, `bulk` | Processor seconds for a gigabyte, sender and receiver | 1.28 and 1.14 | 0.94 and 0.79 |
| Packs grow by 256 KiB | Processor seconds to write and sync a gigabyte | 1.44 | 0.86 |
