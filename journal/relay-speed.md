# A relay's speed, and its restart

## The problem
The first figures handed bundles straight to custody, so they left out the socket, the cipher and the link's blocks. And a restart
with a million bundles took 4.6 to 5.0 s, against an aim of 1 s. All runs here shared a 32-core machine, at loads of 20 to 100.

## Through a socket
The first run over UDP met the musts, but sent every byte 2.1 to 2.5 times. A short link leaves 96 MiB unacknowledged,
and only 512 trains of datagrams, 32 MB at best, could wait for the loop. The rest were dropped and sent again. The queue is now
bounded in bytes, above the sender's window.

| Change | 1 kB a second, direct / UDP | Pieces in MB/s, direct / UDP | Sent per byte of pieces |
|---|---|---|---|
| None | 69,000 / 53,000 | 373 / 380, at a load of 45 | 2.11 |
| The queue holds the window | 62,000 / 59,000 | 744 / 413 | 1.04 |
| Hash large pieces off the loop; decode a repeated block once; clear the KV's overlay whole | 81,000 / 75,000 | 1,379 / 503 | 1.04 |

Pieces that are hashed in parallel are still stored in order. Otherwise their custody numbers could split into more ranges than a signal repeats.

What is left is all on the one loop. For a piece it is the cipher (190 µs), `pwrite` (210 µs) and reassembly (70 µs), where
1,000 MB/s allows 262 µs. For 1 kB it is spread thin, and the largest part is `pwrite`, 2.4 µs of 13. Neither next step was built:

- **Writing behind.** `Put` could no longer say that the disk is full, which is what makes a relay give up its cache, and a late write could land in a punched hole.
- **Opening datagrams off the loop.** A brief datagram is read by the last full one that was not a replay, which only the loop knows.

The fastest link of `deep-ops` is 1.25 MB/s.

## The restart
I meant to avoid the work, by leaving patches on disk until something asks for them. But the stock, eviction, the scrubber and each
recall all walk every patch, so the work would only have moved to the first contact. The profile showed that it was mostly waste:
cache misses in maps that grew as they filled, and a million calls of the CBOR decoder on a few thousand distinct values.

| Change | A million patches of one piece |
|---|---|
| None | 4.6 s |
| Sort the keys, walk them beside the claims, size each map once, decode each distinct claim once | 1.9 s |
| The blob index in 256 parts, which all cores fill and sort | 1.4 s |

No stored byte changed. What remains is about a third each for making the patches, scanning the claims and filling two maps.

The benchmark was also the worst case: a million patches is 500 days of releases. A million pieces in patches of the usual size,
with the shipments that list them, restart in 0.24 to 0.37 s. Both are kept.

Reading the load path found a leak. Claims were indexed only for clusters in the charter at hand, so those for a cluster named by a
later one were never released by a recall.
