# NAT, single copies and congestion

## The problem
The lab's radio handed each datagram to all of a site's replicas for free, and had no router, queue or rival. On emulated IP bearers, 25c844c delivered nothing behind NAT, paid 3.1 times a release's size, and left a TCP download 5% of the link.

## Where datagrams go
They start out to every address in the charter, so the first still carries the intent and a link with no way back still sends. On a short link a node also sends challenges, which only the peer's leader echoes. The address that brings an echo gets each datagram once, and the leader passes new ones to its siblings.

The proposal was to adopt the newest authenticated source, as WireGuard does, and to let any replica receive. An echo was chosen instead: a copied datagram then wins only one challenge, and the leader, which must acknowledge, is always the one addressed. A 25c844c peer sets no flag for echoes, so it gets copies as before, and no level is needed. Those copies are now paced as three, where they were paced as one.

## How fast
`dtn/congestion` keeps a window from tallies: the receiver's count and time for marked datagrams. It grows quickly while the queue on the way there is empty, whatever is lost, since radios lose at any rate. With a queue, competing work follows CUBIC and bulk keeps the queue under 50 ms.

## Measured
Under virtual time, on the link layer alone, against the emulator's own model of a download. One seed each. `docs/figures.md` has goodput.

| | Goal | Got |
|---|---|---|
| Bytes over the release's, 10 Mbit/s | 1.08 | 1.05; but 1.09 at 256 kbit/s and 1.12 at 88 kbit/s |
| Goodput in 21 cells | 85% | 19 cells. 1.2 Gbit/s at 600 ms gets 82% and 80% with loss, in a transfer of 16 s |
| A download beside bulk | 70% | 87 to 98% from 2 Mbit/s up; **35% at 256 kbit/s, 12% at 88 kbit/s** |
| A change of address costs | 3 s | 1.1 s at 50 ms, 3.4 s at 600 ms |
| An idle day behind NAT | 500 kB | Under it |

What is still poor:
- On the slowest bearers one datagram takes longer than the 50 ms that bulk allows itself, and the allowance is widened by that much. That probably explains the small shares above, but I did not trace it.
- With a queue of 20 ms at 20 Mbit/s, no queue shows, loss is taken for weather, and a download keeps 5%. The manual says so.
- With a queue of 2 to 15 ms and 10% loss, goodput is 62 to 74%, and bytes are 1.2 to 1.4 times. Losses in bursts at 10% give 61 to 81%.

Nothing was timed beside BBR on real processes. Of the ten outside cases on real bearers, six pass. The others need a second bearer, TLS, an alert for a mute link, and a status budget that follows the rate.

By reasoning, an idle site behind NAT hears a new ground leader only at its next keepalive, in up to 27 s. Finding 1.2 Gbit/s from 88 kbit/s took 20 to over 40 round trips, against a goal of 20.

## What was tried for the window
These were changed in batches, so no gain is isolated.

| At first | Gave | Then | Gave |
|---|---|---|---|
| A mark every third of the window, and a hard cap | 77% at 10% loss | Eight marks, slack, and parity for the tail | 93% |
| Bursts of 20 ms | 17 to 48% in buffers of 2 to 15 ms | 4 ms | 85 to 92% |
| After a stall, restart from the last rate | Flooded a link that fell from 200 Mbit/s to 88 kbit/s | `collapse` | |
| Shrink on each sample of the queue | Bulk oscillated, 87% | Anchor on the size at the mark | 95% |
| Parity only when idle | 30 to 50% at 1.2 Gbit/s and 600 ms with loss | At once, when many blocks await repeats | 78 to 82% |

## Three goals that had been missed
**A one-line change** was shown after 2.2 to 2.3 s, on real processes at 50 ms. A report waited a second for further news, and the trial ended just after one had left. An outcome now leaves after 20 ms if the route is quick and free. Nineteen changes in a row took 1.21 to 1.30 s on a busy machine, after a first installation of 1.6 s.

**Finding a new rate** now has `BenchmarkFindingANewRate`. At 600 ms it takes 13 to 20 round trips upwards and 4 to 9 downwards, with no change made for it. From 88 kbit/s to 1.2 Gbit/s is 14 doublings. It stops counting at the first round trip within 70 to 140% of the rate, which may be kinder than the count above.

**Bytes on slow bearers** still miss 1.08. Headers take 4.5%, and tallies 1 to 4%, since a window of four datagrams needs one for every two. The rest is overflow: at TCP's pace so small a window loses up to one datagram in eight. Simulated, for a minute's bytes on a counted bearer, and on a free one in brackets:

| | 88 kbit/s, 50 ms | 88 kbit/s, 600 ms | 256 kbit/s, 50 ms | 256 kbit/s, 600 ms | Cost |
|---|--:|--:|--:|--:|---|
| Before | 1.23 (1.24) | 1.11 (1.64) | 1.09 | 1.09 (1.14) | |
| Slower growth under 32 datagrams, and fewer tallies | 1.11 | 1.13 (1.56) | 1.07 | 1.07 (1.10) | |
| And no growth on the first tally | 1.14 (1.15) | 1.15 (1.33) | 1.07 | 1.07 (1.10) | Urgent work kept 26% of 2 Mbit/s beside a download, and three tests failed |
| **Instead, slower growth under 16 datagrams, on paths under 320 kbit/s** | 1.10 | 1.08 (1.55) | 1.08 | 1.09 (1.14) | |

A free bearer's excess is its first guess of 1 Mbit/s, which loses some 200 datagrams once. I kept it: it saves a small urgent release about two round trips, and the bytes are free.

## What the draws found
Three seeds in ten now put every site on IP, with routers, blocked UDP and a download where a cluster can call out. The first 500 found one fault (187, saved). Two of a cluster's controllers answered at once, each answer counted as a new leader, and each new leader was called at once: ten million callbacks. A change of leader now waits one retry since the last call. Three leaders on the link's own rig did not reproduce it, so the saved case is its only test.
