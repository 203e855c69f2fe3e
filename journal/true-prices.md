# True prices of an effort

**The problem.** A first install of Spark's jars over an idle link of 1 Gbit/s took 60 s, of which the link needed 4. An install over a bearer that had shown 19 MB/s waited minutes for the best effort, and `queue promote` did not help. Three inputs of the choice were wrong.

| Input | Was | Is |
|---|---|---|
| What the bytes are | Guessed from the ratio of the patch to the changed chunks. Packed bytes had one price, and the tie went to an effort that opens them | The guess's samples sort them into plain bytes, archives, floats and random bytes |
| A bearer's rate | Always the plan's guess of 1 Mbit/s. A booking made at that rate kept the link "taken" for minutes | Its measured rate, to which earlier bookings are scaled |
| The site's cores | Two | What it reports |

## Measured prices

By `patchbench -efforts`, on a computer with a load of 40 to 60, which adds about a third to processor time. Cells are processor seconds to make and to apply, and MB.

| | Best | Quick | Fast | Rough | Raw |
|---|---|---|---|---|---|
| 42 MB of jars, installed | | 27, 10; 22.0 | 0.5, 0.2; 39.0 | 1.3, 0.2; 38.8 | 0.5, 0.2; 39.0 |
| Spark, 491 MB, installed | | | 6.7, 2.6; 449 | 12.7, 1.7; 446 | 4.1, 1.7; 449 |
| Spark upgraded, 35 MB changed | 39, 26; 0.26 | | 26, 18; 0.50 | 11, 8.6; 0.67 | 0.5, 0.2; 4.7 |
| 96 MB of weights, installed | 10.7, 5.4; 79.6 | 10.2, 5.1; 79.6 | | 5.7, 0.7; 79.7 | 5.9, 0.8; 79.7 |

An opened archive costs 0.18 and 0.16 s for each changed MB besides, since both ends compress it again. The price of the best effort on an install of archives is not measured: it is the strong coder's, on half the guess.

The guess took float32 weights for random bytes, since zstd leaves over nine tenths of them. It now counts them as floats.

## Options

- **The kinds in the ledger** (chosen): eight bytes beside each guess. It adds no read and no delay, and a forecast could use it.
- **The queue asks the depot**, as it does for related apps. That is exact for merged patches, but makes an urgent build wait for a read, on a leader that may lack the release. Not built.
- **One dearer price for all packed bytes** mends jars, but takes the hurry for random bytes as a loss. A prototype only.

A change whose kinds are unknown keeps the old inference. So does the simulator, whose releases have none.

A bearer with a price or a budget never counts as faster than the guess. At its true rate a raw patch would be chosen, and might not fit the budget.

## Beginning again

A running build is weighed 16 times, at least 3 s apart, and at once when it is promoted. One that is overdue is taken to need half as long again, and its rivals are slowed alike, so a busy computer restarts nothing. But they are slowed by eight times at most: [bytes that were taken for random](testers.md#large-releases-patches-in-parts-and-wide-rollouts) have one price at every effort, so no rival ever won. It begins again only if that saves 30% of all that is left, and only at a quicker effort, so it does so four times at most.

The first version took its booking back and booked again at each look. If another build had booked behind it, its bytes were added each time. It now weighs with a copy of the bookings.

A patch that is already made is not made again at a quicker effort. That could only gain where decoding is slower than the link.

## Results

| Case | Before | After |
|---|---|---|
| 47 MB of jars, at 1 Gbit/s | `quick` | `raw`, made in 0.6 s |
| The program itself, over a bearer that has just carried 30 MB | Waits for a slow effort | Running after 3 s |

**What it costs.** Spark's install at 1 Gbit/s now sends 449 MB. By an earlier run, the quick effort sent about 6% less.

On four seeds each of `ack-loss`, `day-small` and `storm`, mean lateness is the same to a tenth of a minute, and link bytes to 0.4%. Their releases have no kinds, and their sites have two cores.
