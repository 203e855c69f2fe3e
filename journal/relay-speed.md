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

## Forwarding
Every figure above is of a relay that only accepts. With eight clusters behind it, all on real sockets and disks, the first run moved 3,100 bundles of 1 kB a second.

| Found | Change | Bundles a second, at a load of 27 to 37 |
|---|---|---|
| A contact that never closes, at 2 GB/s, had more room than an int64. It counted as full, so every queue was a whole booking. (The benchmark's jobs were also dated 1970, and so taken for a silent cluster's pile.) | The room is capped | 27,000 |
| A piece waited up to ten seconds at the relay, for the next booking | A durable piece joins its open last hop's queue at once | 28,500 |
| I took the relay for the limit. It was the ground, booking 400,000 patches | The benchmark's ground only sends, as in the runs above | 41,500 |
| A block encoded for each bundle, a scan of all callbacks for each, a booking every three seconds | Once for a run; only the lost; the gap grows with the patches held | Within the noise: 35,000 to 37,000, when accepting alone gave 56,000 |

Passing pieces on at once saves three seconds in the test's two hops. It did not move `day-small` (20.9 to 21.0 minutes on 16 draws), and `drift` went from 24.8 to 25.5, which we took for noise and did not trace.
On 8-core virtual machines, where the ten nodes share the cores, it gave 23,000 to 34,000 before the last row.

I expected a quiet machine to give 50,000. Alternating on one, three runs each, it gave 20,500 to 27,800 before the last row (da3984e) and 31,200 to 32,400 after (65014d4).

What is left is spread thin over one loop: `pwrite`, `pread`, the cipher, and cache misses in tables of 400,000 patches. No part is over an eighth.
Keeping a segment's tail in memory would save both system calls, about 15%. It was not built, since it changes when a full disk is noticed.
