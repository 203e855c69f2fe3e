# Repairing a link without a round trip

A window is often shorter than the round trip, so a datagram that has to be asked for again costs six hours.
At 0.5% loss, a quarter of all 256 KiB pieces lose one. The first delivery (`9098c70`) had selective repeat alone;
switching erasure coding on in an otherwise equal build took the `repair` stage of simulated `day-small` from 47 minutes a routine pair to 0.1.

Every figure here is simulated, by `BenchmarkSaturated` and `BenchmarkRelease` in `internal/dtn/link`. The four options remain there as `link.Repair`.

## The options

At `8fbed7d`. A full link, a million pieces a row: the share of the rate that delivered pieces / pieces per million that were sent and missed their window.

| Link | Selective repeat | Parity always | Parity unless an answer comes in time (kept) |
|---|---|---|---|
| 22 min, 250 kB/s, 0.5% in fades of 3 | 0.564 / 366,000 | 0.920 / 2 | the same |
| 22 min, 250 kB/s, 3% in fades of 8 | 0.340 / 1,112,000 | 0.869 / 13 | the same |
| 6 s, 32 kB/s, 0.2% in fades of 3 | 0.963 / 3,064 | 0.927 / 39 | 0.957 / 24 |

Selective repeat's poor goodput on long links is partly ours: the receiver keeps 128 MiB of unfinished blocks, a window leaves more, and the evicted ones are sent again whole.

One release on an idle link of 22 minutes, 250 kB/s and 3% in fades of 8; 1,000 trials. Time past a perfect link at p99 / bytes per byte.

| Size | Selective repeat | Sized parity | With idle repair (kept) |
|---|---|---|---|
| 1 kB | 6 h / 1.23 | 0.5 s / 3.3 | 0.5 s / 4.3 |
| 200 kB | 12 h / 1.07 | 1.2 s / 1.94 | 1.1 s / 2.41 |
| 5 MB | 18 h / 1.07 | 3.1 s / 1.17 | 3.1 s / 1.30 |

The earlier model said that idle repair gives most of the gain. Here it gives none that 1,000 trials can see, because sized parity aims at 1e-5 from a pessimistic estimate.
It stays because it is free, and is the only defence when the weather is worse than it was, or was never measured.

A lone 200 kB block is dear: with nothing to interleave, one fade can take dozens of its symbols, and such a link never carries enough to outgrow the prior.

## The code

The library's encoder takes 39 ms to build for each shape and inverts a whole matrix to decode. We use only its field arithmetic, with a Cauchy matrix.
Any parity symbol can then be made alone, when it turns out to be wanted, and decoding solves only for what is missing.
The amount comes from the exact distribution of losses in a two-state chain, at the spacing that the block's symbols really had.

## Goodput

Jobs were missing windows by under 5%, so `24ee956` went after the overhead. Its parts were measured together, not one by one.

- Fifteen of sixteen datagrams on a busy link drop the incarnation, clock and floor: 21 bytes of header in place of 35.
- Long links interleave up to 32 blocks, in place of 16.
- The loss estimate has a smaller margin and finer steps, and the prior is 3%, down from 4%.
- Short links were coded for their last four minutes, which is 40% of a ten-minute window. Receivers now answer within 5 s near the end, and about the last 45 s are coded. Urgent blocks no longer always get parity.

| Link | Before | After |
|---|---|---|
| 22 min, 250 kB/s, 0.5% in fades of 3 | 0.899 / 0 | 0.920 / 2 |
| 22 min, 32 kB/s, 0.7% in fades of 5 | 0.889 / 15 | 0.912 / 25 |
| 22 min, 32 kB/s, 3% in fades of 8 | 0.831 / 60 | 0.866 / 12 |
| 6 s, 32 kB/s, 0.2% in fades of 3 | 0.938 / 21 | 0.957 / 25 |
| 6 s, 100 kB/s, 3% in fades of 8 | 0.917 / 47 | 0.934 / 472 |

The last row is the price: a third of a piece a window missed, for twelve more delivered. Mean lateness went from 30.4 to 23.8 minutes on `day-small`,
stayed at 14.6 on `ack-loss`, and rose from 66 to 78 on `chaos`. Single runs move by whole windows, so none of the three says much.

**One long code across many blocks was not built.** On paper it cuts parity from about 6% to 2.5% at 1% loss, and makes a damaged block wait for its whole group.
To bound the gain, we ran four fresh seeds each of `day-small` and `ack-loss` with no loss and no parity at all. Mean lateness fell by 6% (geometric mean), and by 3% or less on six of the eight.

## What went wrong

- **Lag was taken for loss.** An acknowledgement used to condemn whatever should have arrived before it was written. At `--speed 100`, a 10 Mbit/s link is 125 MB/s,
  and on a loaded machine the ground sent 20.5 GB to deliver 0.74 GB. We did not catch the stall in the act; the kernel's drop counters were too low to explain it, which left the queues in the sender and the emulator.
  Since `075a6dc`, time is evidence only when the receiver hears nothing at all, short links have a window, a slow socket holds the sender back, and sockets move 44 datagrams a call.
  A 629 MB release on that link then took 1.05 bytes a byte, and 0.01 more of idle repair.
- **Eighty copies.** A one-datagram report that went bare, and whose answer was late, got parity sized for symbols sent back to back. Spacing them, and aiming at 1e-4 for such blocks,
  cut what `status-flood`'s clusters send from 368 to 247 bytes a machine a day (`0ecf037`).
- **Parity runs out.** The field has 256 symbols. At 33% loss a block used them all, and its repeats went unprotected. Blocks are now cut smaller in such weather, and repeats fall back on copies.
- **A wrong guess.** Some late pairs were charged to `repair`, and we blamed repeats that starved behind urgent work. Letting short repeats pass changed nothing on that seed, and traces of five others showed an outage in three and nothing conclusive in two. The rule stays, since it did cut the misses on the short, lossy link to 43 per million.

## Does a fade pass in idle time?

The weather gives only a mean run length. Our emulator lets the chain advance while a link is idle, as a real fade does, and that is what makes spaced copies work.
If it advanced only with traffic, a lone 1 kB bundle on the 3% link would be 12 hours late at p99 by the link's repair alone, in place of 0.5 s; 200 kB and 5 MB would not change.
Whole scenarios barely notice, since custody repeats small bundles and other traffic moves the chain. With it frozen, mean lateness on `day-small`, four fresh seeds of it and `ack-loss` moved by -4.2 to +1.6 minutes.

## The end of a transfer on a trunk

[On many machines](where-the-time-goes.md), three relays of five had all but a few pieces of a release, and then waited 25 to 95 s on an idle link with no delay. The ground's computer had dropped 16,569 datagrams for want of buffer. A planned link marks its tail with one status, and the receiver reports holes twice. If those are lost, the next timer is the lazy acknowledgement's, at a minute. We inferred from the times that this was the cause there, but it is not the whole of it. In [one more run](where-the-time-goes.md#fifteen-sites-again-with-the-tail-repeated), on other machines and with the change below, six sites of 15 still waited 47 to 163 s.

The tail is now said again, as a question, after 1, 1, 2, 2, 4 s and so on. That is only on a link of under a second's delay with over 128 KiB unacknowledged, so small notices cause none. IP links have their own probes.

| 20 pieces at 1 Gbit/s, 10% lost in bursts of 30; 200 simulated trials | Median | 90% | 99% | Worst |
|---|--:|--:|--:|--:|
| One tail | 0.3 s | 5.6 s | 65 s | 70 s |
| Repeated | 0.3 s | 1.8 s | 2.8 s | 3.8 s |

### Repeats that were spread over minutes
The tail was only part of it: [a second run](where-the-time-goes.md) stalled for longer. A relay there got a trickle of a few kilobytes a second, which is what `outlast` sends. Three repeats in a row that bring nothing make a block `stuck`, and its next is spread over 2 to 32 minutes, to outlast a link that is dead for stretches. Five answers that give bundles back likewise pause the whole link for up to a minute. Where answers come at once, a busy computer causes either within a second or two. Our first test had too little loss and too few pieces to meet that.

On a link of under a second's delay, such failures now count only after 30 s. These are seconds for 400 pieces at 1 Gbit/s: the median, 90% and the worst of 40 simulated trials.

| Loss, in bursts of | One tail | Tails repeated | And 30 s of patience |
|---|--:|--:|--:|
| 10%, 30 | 1.8, 21, 77 | 1.8, 4.6, 70 | 1.7, 3.3, 5.1 |
| 10%, 1,000 | 1.2, 7.2, 89 | 1.2, 3.8, 89 | 1.2, 3.0, 4.0 |
| 30%, 30 | 119, 183, 243 | 109, 183, 243 | 6.9, 13, 16 |
| 30%, 300 | 84, 195, 232 | 67, 195, 232 | 4.4, 9.5, 15 |
| 30%, 3,000 | 2.4, 125, 141 | 2.4, 111, 128 | 2.4, 7.9, 22 |

3.1 has both rules. On real processes that lost 8% in bursts of 300, one of five transfers of 40 MB took 64 s before today's work, where the others took under 8.

**The question for many machines:** do 15 sites behind five relays still stall, when real computers drop the datagrams?

One run on 69 computers, with one machine to a site, had no stall: the install's last piece was at half the sites after 46 s, and at all after 49. The install, upgrade and edit were shown after 68, 44 and 12 s. **But no computer dropped a datagram, so it cannot tell.** That these rules caused the stalls on 500 computers is inferred from the trickle and the times.
