# Yielding a contact that a job cannot use to finish

**Problem.** On 25 draws each, the mean lateness was over half the reference's on 9 of `day-small` and 14 of `ack-loss`. Our bound ignored
competition between pairs, so it could not say whether the links or the scheduler were to blame.

All figures are simulated, in minutes. Each count of draws includes the built-in scenario.

## How we knew
We solved the offline problem as a mixed-integer program, with HiGHS: each version's new bytes flow over slices of the real contacts, one copy
serves all clusters on a shared hop, and a pair ends when any permitted generation is whole. It knows outages and later ops, and ignores storage,
rollouts and most of the time inside a window. Then we listed the pairs that it served a window sooner than we did, and traced them.

Its first version let bytes go back in time by up to ten minutes a hop, which sent us after gains that did not exist: one draw went from 10 to 19
once slices were cut at each neighbouring contact's ends. Forbidding it to send anything before it was asked for changed almost nothing,
so we did not build prefetching.

The commonest trace was this. An urgent job that has inherited 35 MB takes all of a 24 MB window, and ends in the next one. Thirty small pairs
wait five hours behind it, for nothing.

## The rule
When an open contact is full, the node books again. Each job is rehearsed to find the window in which it would end. Then all of it that can keep
off the open contact, and still make that window, does. What is left goes first; the bytes that yielded fill any time that remains.
The scheduler without this rule is 21326b1.

Each row changes one thing in the new scheduler. There are 49 draws of each scenario, of which 24 were made after the rule was built.
Cells are urgent p99 / routine p99 / mean of all, averaged over the draws.

| | `day-small` | `ack-loss` |
|---|---|---|
| Before | 163 / 373 / 29.8 | 143 / 319 / 34.3 |
| **Yielding, and the fixes below** | **161 / 338 / 23.7** | **153 / 294 / 30.9** |
| The fixes alone | 162 / 362 / 28.2 | 143 / 302 / 33.9 |
| Only on relays' last hops | 162 / 346 / 25.0 | 143 / 303 / 33.1 |
| Everywhere but there | 161 / 356 / 26.8 | 153 / 292 / 31.7 |
| A job may not end later within its window | 161 / 361 / 26.9 | 154 / 301 / 34.0 |
| Relays do not count on the ground for missing pieces | 161 / 338 / 24.3 | 153 / 298 / 31.3 |
| Bytes that yielded keep their priority on the link | 161 / 342 / 24.2 | 153 / 303 / 31.7 |

The price is the urgent p99 of `ack-loss`, which rose by hours on two draws. In the one that we traced, a bulk job yielded and was
made urgent half an hour later. On three draws of `deep-ops` an early form took the mean from 28.6, 18.2 and 40.5 to 23.7, 13.3 and 28.1.
Only jobs of 1% of a contact or more yield: at 5%, 2% and 0.5%, one draw of `deep-ops` gave 26.5, 22.7 and 22.1, and three others did not care.

## The link undid the order
Two bugs had the same shape, and explain why earlier attempts at this measured as nothing.

- The link sends a better class first. So urgent bytes that had yielded overtook the unfinished blocks of the jobs that they had yielded to, and those missed the window by a piece. They now go as bulk.
- Custody took back any piece that had waited 30 s below its priority. Every spare copy is below its priority, and on a thin Mars link an interleaved block takes minutes. One contact sent 45 MB of guesses and finished 1.4 MB. A piece is now taken back only if a better class is passing it.

## Tried and dropped

| Idea | `day-small` | `ack-loss` | Against |
|---|---|---|---|
| Weights in place of strict priority: 20, 4 and 1 | 184 / 345 / 23.1 | 151 / 297 / 29.1 | 161 / 338 / 23.7 and 153 / 294 / 30.9 |
| The same at 60, 4 and 1 | 176 / 341 / 23.7 | 153 / 300 / 29.8 | 169 / 341 / 23.8 and 153 / 294 / 30.9 |
| Also yield the start of a trunk contact to a last hop that is about to close | 162 / 359 / 24.0 | 149 / 300 / 30.3 | 162 / 338 / 23.9 and 153 / 294 / 31.0 |
| Rank by bytes shared among the clusters that want them | 161 / 338 / 23.7 | 153 / 297 / 31.1 | as the first row |
| The ground also books future last hops as late as it can (25 draws) | 169 / 349 / 23.9 | 145 / 308 / 32.6 | 169 / 339 / 23.0 and 134 / 280 / 31.5 |

Weights buy a better mean with a worse urgent p99, which is the wrong trade. The others gain too little for their code. None was committed.

Repeating everything in the idle end of a long contact cost 8% more bytes on `ack-loss`, and left the means alone. But it saved one urgent rollback
584 minutes when a Mars contact began ten minutes late, so it stays for small patches.

## What limits it
On 13 draws of `ack-loss` that had missed half the reference's mean, the program's best schedule with weighted priorities reached 0.31 to 0.53 of that
mean, where we have 0.48 to 0.97. So on some of them half is barely possible with foresight, and on others a better scheduler may exist.
On the last fresh draws, five of twelve still missed. Cells are the mean, and the last row is the program's bound at each link's whole rate less its loss.

| | `ack-loss` 701 | 702 | 703 | `day-small` 703 | `deep-ops` 701 |
|---|---|---|---|---|---|
| Half the reference | 25.0 | 10.2 | 29.9 | 40.0 | 25.4 |
| **Yielding** | 37.5 | 13.3 | 32.1 | 43.5 | 28.4 |
| Booking without it | 39.9 | 13.3 | 41.8 | 57.9 | 35.9 |
| Ranked push (152842e, whose simulator makes images' patches too large) | 51.2 | 16.8 | 89.4 | 80.1 | 44.6 |
| With foresight, and no priorities | 9.7 | 9.2 | 17.7 | 17.1 | too large to solve |

We traced these, and tried letting a relay count on the ground for every piece, alone and with two ideas from the table above. On 69 draws each
the means moved by about 1%, and none reached half on the four small draws that we checked. We do not know how much of that gap is foresight. It is not relay storage: a hundred times as much gains 2%.
On `day-small`, taking away the outages took the earlier scheduler from 29.7 to 21.3. A sender 22 minutes away cannot hear of one in time.
