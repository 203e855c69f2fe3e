# Deriving a program's tables from its code

## The problem
A fifth fewer bytes gives 0.56 to 0.76 of the mean lateness, and the goal was 0.85 of format 2's. Two earlier rounds had found 3% in the mixer, so we began with a tally, in kB:

| | Helm (Go) | uv (Rust) |
|---|--:|--:|
| All | 2,735 | 777 |
| Code, apart from its jumps | 1,077 | 464 |
| Jumps' distances | 119 | 66 |
| Go's function table | 1,422 | |
| `.eh_frame` and `.gcc_except_table` | | 151 |

The last three rows say something about instructions that the reader already has: which one a jump leads to, where a line begins, where the stack grows. Format 2 coded them
as bytes, blind to the code. One more instruction changes all the distances around it, and breaks the search's matches too.

## The design
The encoder zeroes those tables and distances. The delta rebuilds the rest. Then package `derive` walks each changed function's instructions, and asks of each whether anything changes there.

- **The segments give a witness.** They already say where each instruction was copied from, so the older tables are read at that place. That serves new functions that resemble old ones, and first installs.
- **Both ends fill in the zeros as they go.** So they see the same bytes whatever a file holds. What the instructions cannot express goes as it is.
- **Lines count within an inlined call.** The dear steps in Go's line table are those into and out of one. The function's name gives its file and first line, and a return gives the last line there.
- **Offsets follow from contents.** The linker shares equal tables, and puts a new one next.
- **A jump is a choice among instructions:** one that others lead to, one that nothing else reaches, or the rest.

We first meant to XOR the predictions in, as the indexes are. That needs a second buffer, and zeros with an escape are simpler.

## Each step
Bytes, at the best effort, on the pairs that we tuned on. A blank was not measured.

| Step | Helm | uv | PostgreSQL | esbuild, first install | Rollup, arm64 |
|---|--:|--:|--:|--:|--:|
| Format 2 | 2,735,358 | 776,778 | 34,567 | 2,813,110 | 175,070 |
| Go's function table | 1,538,331 | | | 1,944,447 | |
| Frames, handlers and jumps | 1,434,138 | 624,200 | 32,179 | | |
| A plain count in place of a model, where a guess has long been right | 1,442,855 | | | | |
| The search, below | | 592,146 | 31,496 | 1,858,753 | 164,805 |
| arm64 instructions turned, so that the operation comes first | | | | | 160,436 |
| In the end | 1,373,939 | 583,627 | 31,528 | | |

Go's table went from 1,422 to 260 kB. uv's frames went from 72 to 17, its handlers from 79 to 19, and its jumps from 66 to 42. Part of esbuild's gain is that its table was not found at all, for want of `.go.buildinfo`.

**The search** changes no decoder, so format 2 gains too. On uv's 551 kB apart from the tables:

| Change | kB |
|---|--:|
| A candidate is judged by what it saves over 256 bytes, not by its exact prefix | 535 |
| Alignments within 32 bytes of the last are tried without the index | 530 |
| A distance is priced from the last few alignments, as the coder does | 521 |
| No search while the best path fits. That took back the time: 43 s for 81, where it began at 50 | 520 |
| Distances dearer, and switches cheaper | 517 |

## On other pairs
These were set aside before any tuning. Bytes, and processor seconds to make and check on a busy machine.

| Pair | 25c844c | Format 3 | Ratio | Seconds, then and now |
|---|--:|--:|--:|---|
| gh 2.100→2.102 (Go) | 188,864 | 62,357 | 0.33 | 44, 16 |
| rclone 1.72→1.73 (Go) | 6,741,802 | 4,515,446 | 0.67 | 434, 362 |
| gh, first install | 7,176,153 | 5,253,699 | 0.73 | 259, 240 |
| Ruff 0.15.7→0.15.9 (Rust) | 574,885 | 448,037 | 0.78 | 54, 47 |
| Helm's image beside kubectl's | 3,777,354 | 2,992,886 | 0.79 | 225, 207 |
| traefik 3.6→3.7 (Go, with DWARF) | 1,960,509 | 1,580,617 | 0.81 | 356, 289 |
| ripgrep, first install (Rust) | 1,091,633 | 985,911 | 0.90 | 40, 39 |
| Redis 8.6→8.8 (C) | 2,865,180 | 2,599,286 | 0.91 | 181, 174 |
| CMake 4.3.2→4.3.3 (C++) | 19,474 | 17,903 | 0.92 | 33, 28 |
| Maven 3.9.12→3.9.14 | 14,407 | 14,173 | 0.98 | 6, 5 |
| webpack 5.99→5.101 | 37,188 | 37,525 | 1.01 | 8, 6 |

The geometric mean is 0.77. Without gh, which we then looked into, it is 0.84, and with gh's first result 0.86. All bytes together are 0.76.
Other releases of Helm and traefik were among those that we tuned on.

**gh first came out 8% larger,** at 203,761. Go 1.27 moves the fields of its module and keeps the magic number, so the table was neither derived nor chained, and format 2 had been
reading it wrongly all along. The row is from after that mend. A pair that is set aside earns its keep.

Scripts and Java gain nothing to speak of. They have no such tables, and nothing general paid.

## What it costs
Helm takes 78 processor seconds to make and 45 to apply, where it took 109 and 58. uv takes 41 and 23, for 43 and 18. But **the tables are coded on one core,** since each offset follows from all before it: 20 of Helm's 45.
Lanes would each need a layout of their own and a pass to join them, and would learn apart. They were not built.

traefik's minor upgrade was applied with at most 301 MB resident, 189 of them private. It was not tried in a control group.

A very small patch pays for many cold models. kubectl's went from 1,646 to 1,984 bytes. It was 120,383 at first: before Go 1.26 funcdata are sorted by size, and every place was an escape.

## What did not pay
| Tried | Result |
|---|---|
| A segment's place within a word as a context for its numbers | 0.1% |
| Indexing every position, or every second one, for every fourth | 2.2% and 1.2%, for a third more time and much memory. Left |
| Sixteen alignments for eight, and never hurrying | 0.9%, for a tenth more time |
| Other prices for an override, or for a mismatch | Within 0.3%, or worse |
| Five places where the next frame's function may start, for two | Nothing on uv, whose 10 kB are a true shuffle |

## Left on the table
A third of what remains is segments, at 24 bits each. Go's DWARF is 40% of traefik's patch, and its lists of locations describe instructions too. Go before 1.20 keeps the older method.
