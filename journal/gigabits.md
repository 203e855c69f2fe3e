# Gigabits through a relay

## The problem
A trunk of 1 Gbit/s took a whole core at each end, and a relay passed on 1.3 Gbit/s at best. The goals were 4 ns of processor time a byte at each end, and 4 Gbit/s through a relay on four cores. `TestGigabitsThroughARelay` carries 1 GB from the ground through one relay to another, on real processes.

Its first version showed 10 Gbit/s. The trunk was closed only in the plan, so the ground's probes found it open, and most of the release had crossed before the clock started. The relay is now frozen until then.

## The roofline
From `perf` of a relay on a busy Xeon, in ns a byte: SHA-256 0.9, AES-GCM 0.5 each way, `pwrite` 0.4, `pread` 0.2, and 0.3 for each socket. So a sender needs 1.9, a receiver 2.1 and a relay 3.1, which is 10 Gbit/s on four cores. But the loop is one thread, and 4 Gbit/s leaves it 2 ns a byte.

## What each change gains
Each row adds to the one before. The machine was a quiet EPYC, with four cores for each site. All rows but the last ran two at a time on one disk, so differences under half a nanosecond mean little. The first round's first pair was disturbed, and is in brackets.

| | Runs | Sending, ns a byte | Forwarding | Receiving | Gbit/s |
|---|--:|--:|--:|--:|--:|
| Before | 3 | 7.0–7.5 (10.0) | 11.1–11.7 (17.4) | 5.7–6.0 (9.6) | 1.1–1.4 (0.6) |
| Seal on the writer, in place, from the bundle's own bytes | 2 | 6.0–6.7 | 10.2–11.1 | 5.5–6.4 | 1.2–1.3 |
| A full header in 512 datagrams, not 16, so that a call takes 44 | 1 | 5.2 | 9.1 | 5.7 | 1.3 |
| Hear a train as one run, from pooled buffers | 3 | 4.6–4.9 (5.7) | 7.2–7.8 (12.8) | 4.2–4.3 (9.3) | 1.5–1.6 (0.6) |
| Book an idle trunk again as pieces land | 3 | 4.8–5.3 | 7.4–7.7 | 5.7–5.9 | 2.3–2.6 |
| One block a piece; pooled reads; the ground hashes ahead | 3 | 3.9–4.2 | 6.0–6.8 | 3.8–5.0 | 1.2–2.5 |
| Open trains on the reader | 3 | 3.8–4.4 | 6.9–7.5 | 4.1–5.3 | 1.2–2.6 |
| No growth of the window while the receiver has a backlog | 3 | 3.8–4.4 | 5.7–6.3 | 4.6–5.0 | 3.4–3.7 |

Both goals are missed, narrowly. The relay's memory fell from 330 MB to 190.

The runs at 1.2 Gbit/s look like a fault that a trace then showed. The first few pieces measured the trunk at 3.7 MB/s, under the rate from which it is fed, and an idle link is not measured again. It now goes by the plan's rate too. That was not timed again on a quiet machine.

Opening on the reader costs processor time, since the bodies cross to another core. It takes 0.75 ns a byte off the loop, by the profile, but its own gain in rate was hidden by that fault.

## Choices
- **Opening off the loop** had been ruled out, since only the loop knows which full header was no replay. The reader now guesses, and the loop takes a body only if it would have used the same key and nonce.
- **Passing on** could have copied the last hop's shortcut, which queues a piece with no booking. Between relays that would choose a route, so the booking is made again instead, at most every 20 ms. Links under 4 MB/s are as they were.
- **`sendmmsg`** was not built. With trains of 44, all of `sendmsg` is 5% of a relay.
- **Long trains and whole blocks** cost 1.2 Gbit/s at 600 ms and 10% loss up to seven points of goodput, in the simulator. They are kept to short round trips, and whole blocks to clean paths.

## What is left
A relay still makes two buffers for each piece, one to receive it and one to frame it. `GOGC=800` saved 0.6 to 0.8 ns at every node in one run, for five times the memory, so pooling them should meet 4 ns. That needs the link to say when its last datagram has been sealed. The loop keeps `pwrite`, `pread` and four passes of CRC-32C.

A site of three controllers also passes each datagram to its siblings. That was not measured.
