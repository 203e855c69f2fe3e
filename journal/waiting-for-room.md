# Waiting for room at a relay

**Problem.** A sender learnt that a relay was full only from its refusals, a round trip late, and then [tried again for ever](bugs/full-relay-was-sent-the-same-bytes.md).

**Two sources, since neither is enough.**

- **A count:** the custody in the relay's last inventory, and all that was sent since. It is exact on a near link. On a far one it would allow one relay's worth for each round trip, and a window may be shorter than that.
- **The booking** knows what the relay will have passed on when a piece lands. But it takes a piece as gone once it should have arrived, and the relay keeps it until the cluster's signal.

So a piece goes if the count has room. Otherwise it goes only if the booking has, and the relay is far and has not refused. The count overrules a booking for only five minutes after an inventory, so a wrong one stalls nothing.

A full disk shows in neither. After two refused tries, one piece goes at a time until one is taken.

A relay now hurries its inventory once a quarter of its room is free again, and a receiver its signal after an eighth. Beside a relay of 4.0 the count is as right, and a minute older. No message changed.

## Figures
40 MB through a relay of 20, on a metered trunk of 100 kB/s, in the custody tests' network. Cells are MB refused, and the minute of arrival.

| Last hop | Trunk's delay | 4.0 | With periods of ten minutes | Now |
|---|---|---|---|---|
| Opens at minute 120 | 1 s | 177, 127 | 0, 127 | 0, 127 |
| | 5 min | 51, 129 | 0, 137 | 0, 128 |
| Always open | 5 min | 0, 12 | 0, 23 | 0, 14 |
| | 22 min | 0, 29 | 0, 36 | 0, 30 |

**What failed.** At first the far rows were slower than 4.0's. Storage was booked in periods of ten minutes, so a piece that passed straight through held its room for all of one. The first half hour now has periods of 30 s.

The single piece at first waited 30 s for its signal, which a test of a disk that is full for seconds showed. The first acceptance after a refusal is now signalled at once.
