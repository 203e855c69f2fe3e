# Checking shared work, known layers, overload and slow disks

## The problem
Four features had no rule in the fault run, and no profile had releases of real size. Coverage of 20 fresh seeds (from 880001) showed what the simulator had and never played: a builder that checks another's patch, a machine that fails at its part, and every refusal of the gate. It has no layers.

## The draws
Each has a random stream of its own. They change 143 of seeds 1 to 500, and those all passed.

| Draw | Share of seeds | What |
|---|--:|---|
| Checkers | 1 in 8 | Five to eight builders, since only a majority of the cores always check each other |
| Lenders | 1 in 10 | Machines that are dead, slow or wrong at every part. Few seeds have a patch worth lending: it took eight with a wrong machine to meet one |
| A rush | 1 in 10 | Twenty submissions a second beside an operator's, on slow syncs. No urgent one may be turned away, and none once all is calm |

## The profiles
`sharing`, `images`, `overload` and `heavy` judge [promises](promises.md) P700 to P708. A builder is made wrong by changing a word of the release in its memory.

- **A slow link does not get the strong coder** at a speed of 50, since making costs 50 times as much by the fleet's clock, and the ground learns the true rate of a link that is not metered. Deploying as a metered window closes does.
- **A decoder with a bad memory gives no wrong answer.** Its models go astray, and it gives the part up. So the run also changes the answer as it is written.
- **Decoders give way on a busy computer,** so there the run sees few lent parts end. On idle cores, four wrong answers at levels 3 and 4 each named their machine, and cost about two seconds.
- **Timing an urgent fix from its save hid the first find,** which lies before the save.

## What they found
| Where | Find | Since |
|---|---|---|
| `heavy` | The ground synced a patch whole. On disks of 8 MB/s, a release of 120 MB held urgent saves for up to 22 s, cost three terms, and was built twice | Patch files are paced: 1 s, no further term, one build |
| `sharing` | An urgent release's patch that was made again at the best effort was checked by a builder, and by no replica | A replica checks it |
| Each cluster's own values, edited at random among waves, restores and lost sites | One cluster's own artifact was sent ahead to all the others | It is not |

The first form of `urgent-is-saved-promptly` excused any save that met a killed replica, and so passed two of 18 s. It now allows five seconds for an election.
