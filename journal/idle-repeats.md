# Which pieces idle time repeats

**This rule was taken out.** It is in 00e00f41, with an amendment in 17f47784. It saved 9% of the bytes on free links, but the urgent mean was 17% later on fresh draws, `storm` was later with each variant, and no tester reached it. Lateness is the number, and idle time on a free link costs nothing.

**Problem.** On `ack-loss` the links carried 1.5 times the bytes needed. We took that for the lost acknowledgements.

**The trace** marked each piece with why it was sent. In one draw, 29% of all bytes were spare copies that the relay had already, all on the trunk of 22 minutes. Only 3% were repeats at the odds of an overdue answer. The rest went at odds under 0.1, most under 0.03: third and later copies within one contact, and pieces that the relay had listed hours before. The least odds, 0.004, were tested before the factors for a patch that is early or should have been delivered, so some went at 0.001. Size played no part, and a few large jobs had most of the bytes.

**The rule.** On a long link, a repeat must have odds of 0.003 for each second that its job takes on the link, over the job's worth. So a small patch is repeated as often as before. A piece that could save a window is still tried once more in each contact, however large its job is. The bar falls to nothing as routes fail.

These are the draws that it was chosen on, as link bytes and mean lateness over those without a bar. A mean moves by 3% from chance alone, and by more in `storm`.

| Option | `ack-loss`, 4 draws | `storm`, 6 draws |
|---|---|---|
| A bar of 0.0007, for all that is not overdue (8 draws) | 0.88, 0.99 | |
| Of 0.003; of 0.002 in `storm` | 0.83, 1.03 | 0.91, 1.11 |
| Of 0.002, falling as routes fail | 0.84, 1.03 | 0.92, 1.13 |
| And one try in each later contact | 0.87, 1.03 | 0.92, 1.08 |
| **Of 0.003, on long links only, and with one repeat in the first contact too** | 0.88, 1.02 | |

The two draws of `storm` that lost most were read. Neither late group had gone without a repeat that it had before: the runs had parted earlier.

## Fresh draws
On `ack-loss`, seeds 970101 to 970112, all of this round's changes to scheduled links give 0.91 of 4.0's link bytes, where the goal was 0.88. The mean is 25.5 minutes against 24.5, and the urgent mean 12.1 against 10.4. The urgent p99 is 401 against 395. So "no later" is not shown.

The four draws that lost most were played with each change in turn. In 970109 the loss, with 1.2 minutes of the urgent mean, is there at 1099a391 already, and was not traced. In 970105 every build differs. In 970111 [a swift patch](decoding-before-urgent-work.md) was at fault, which was mended, so that draw is no longer fresh. In 970106 the loss came with this rule, though no lost piece caused it. `storm` and `rush` were not played on fresh draws.

The rest of the bytes are the one repeat, and first copies to a second relay.

**What failed.** All but the last row lost a window in `TestIdleTimeRepeatsALargePatchOnALongLink`, where a link opens four minutes late. That costs hours, and idle time on a free link costs nothing, so the one repeat stays. None of those rows was committed.
