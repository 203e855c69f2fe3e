# Real costs in the simulator

**Problem.** The simulator made Helm's patch in 0.07 s, where it takes a minute or two. It shared no cores and had no efforts, so the rule that chooses
an effort had nothing to choose there, and no lateness that we published included the ground's work.

**One table for both.** `depot/cost` prices a patch from its changed chunks and its best size. The ground estimates by it and the simulator charges it, times a factor
from 0.67 to 1.5 for each release that no estimate knows. The prices come from eleven real upgrades and five installs (`patchbench -efforts`), on a busy machine; a quiet
one is about twice as fast. A test holds 20 measured rows to a factor of two. They are rows that the table was fitted to. Java archives are outside it: the best effort took 12 s, for 5 priced.

A scenario gives only the new bytes of a version. Those are taken as its best patch, with 100 times as many changed chunks, or four times for weights. That is a guess from
a range of 20 to 20,000, and it matters: the changed chunks are most of the price. The lab's real processes still get random bytes, which are cheap.

**Wrong at first: memory.** A task took its memory whole, in order of arrival, so on a controller one long apply held up all others for an hour. Really each unit takes
its turn. Tasks that want more than there is now slow each other in proportion.

`deep-ops`, seed 1, on three replicas of 8 cores and controllers of 2. Each run takes minutes, so each is one seed, and seeds differ by about 1.6 in the mean.

| | Urgent p99 | Mean | GB carried |
|---|--:|--:|--:|
| Nominal costs | 225 | 18.2 | 171 |
| Real, first try (three times too many builds at once, by a slip; memory in order) | 229 | 30.1 | 183 |
| Those mended, and bytes priced at 20 times their time on the link | 242 | 33.7 | 181 |
| The same at 6 times | 229 | 27.5 | 185 |
| At 6, with the three changes below | 229 | 23.9 | 176 |
| At 2, with them | 230 | 23.7 | 178 |

The goal was 8% above nominal, and this is 31%. The three changes were made together, and their shares were not measured:

- **Half of all builds were urgent,** for a twelfth of the deploys. Any open urgent intent lent its priority to all later ones, even one that was long since shipped. That was harmless until urgent builds paused the others.
- **Merged patches** were over a third of the builds, and queued with those that a release cannot do without. They are now bulk, and always at the best effort.
- **The cores were full for ten hours,** with waits of up to 80 minutes, and yet one patch in ten was hurried. See [choosing an effort](choosing-an-effort.md).

What remains is mostly the work itself. In the run at 27.5, a routine pair lost 3.6 minutes waiting for its turn, which is applying on two cores, against 0.2 at nominal costs. No builder shortens that.
The next steps are to charge for applying while a patch arrives, which real controllers now do, and a strong coder that is quicker to decode.

## Controllers share out their backlog
We had put the rest down to the work itself. Matching each pair with its nominal self showed otherwise. Real costs added 3.9 minutes to pairs that kept their window, and 3.2 of
those were a wait for their turn at the site. Applying a pair's own patch takes 27 s on average, and the wait was 205. A window brings hours of releases in minutes, several times as fast as two cores decode them,
and **all three controllers applied every patch, in the same order.**

They already copied from each other whatever one had built first. So it was enough to give each a different order: an app belongs to one of the controllers in reach, by a hash, and short patches go first.
The others take a patch only when idle, from the owner's far end, and drop it when their own work comes.

| Option | Verdict |
|---|---|
| Each announces what it is applying | Not built. Pieces reach all three at once, so all would claim the same patch, and keep in step |
| Only the owner applies | Not built. One that lacks a piece, or hangs, would hold a release up until some timeout |
| Owners first, and others when idle | Chosen. A lone patch is applied by all three, as before |

`deep-ops`, seed 1, in minutes over its nominal run. The first two rows have the nominal run of the first.

| | Mean | Nominal | Pairs that kept their window | Of that, their turn | Pairs in another window |
|---|--:|--:|--:|--:|--:|
| Before | 22.7 | 19.1 | 3.9 | 3.2 | -0.3 |
| Shared out | 22.4 | 19.1 | 2.2 | 1.8 | 1.1 |
| Urgent patches too, and the prices of format 3 | 21.1 | 19.0 | 2.2 | 1.6 | -0.1 |

The last column is some 80 pairs that move by hours either way, and swings by a minute between builds; other work landed between these runs too. The fourth is the steadier figure.

**That is 11%, and the goal of 8% is missed.** A pair still waits 102 s for its turn, of which 27 are its own patch. Six cores decode under 0.5 MB of the best patches a second, and windows are faster.
A hurried patch is three times as large, which costs more on the link. So what is left is a quicker strong coder, or more cores at the site.

The prices were fitted again for format 3. A scenario's new bytes stay its best patch, so the simulator takes no credit for smaller patches: it only finds hurried ones relatively larger.
