# A stronger coder for format 2

## The problem
Format 1's models took 2 s for each MiB, so they were rationed, and its small patches were to become a fifth smaller. A tally of bits by section and by kind
showed where they went: segments 20 to 30%, new bytes 25 to 65%, edits the rest. All runs are single, on a machine at a load of 15 to 100, so times are rough.

## The mixer
We guessed that a better mixer would give several percent. Geometric mean of PostgreSQL, TypeScript and Groovy, in bytes:

| Mixer | Size |
|---|--:|
| Format 1: the sum of two sets of integer weights | 77,186 |
| The same in floats | 77,063 |
| With a third input for each context; no input from a new context; slower counts | 76,928; 77,221; 77,171 |
| Two layers | 76,095 to 76,367 |
| Two layers, with six mixers instead of three | 1.8% less again |
| A new set of weights copies the last one used | No gain. Dropped |

So the mixer was worth 3%. Floats were kept for speed: a logarithm is a subtraction of two floats' bits, so a whole bit's work fits vectors with no table.
Only exact operations are used, each rounded apart, and a test holds the AVX2 and the NEON to the Go. That arithmetic is now a fifth of the models' time.
The rest is cache misses, which is why the coder with twice the contexts is no faster than before on a busy machine. Touching both of a context's buckets early gained 4%.
Touching the finders' tables early, and skipping the losing model of an edit, gained under 3% and were dropped.

## What paid
| Change | Gain |
|---|---|
| Addresses written outright in code that is not position-independent | Node.js 60,753 to 15,581, with the next |
| `.gnu.hash` derived, and `.hash` as ranks within a bucket | PostgreSQL 41,967 to 34,872, with the sections' kinds |
| zlib streams among a program's constants, as Cython writes | Python 59,885 to 32,560, with all before it |
| Go's function records count from the last one; contexts for LEB128 tables; a relocation's address kept in one place | terraform's first install 15.0 to 12.4 MB, with the mixer. Its `.gopclntab` went from 6.4 to 4.8 MB |
| Programs that change together share a unit, up to 128 MiB | etcd 82,030 to 70,376 |
| The finders recall the source just ahead, and what was copied | TypeScript 7%, PostgreSQL 2% |
| Prices for the search by kind of section | Groovy 3%, TypeScript 3%, etcd 3% |
| One lane where there is time, instead of four | uv 4% |
| A flag for each of 240 bytes after an edit, where there is time, instead of 12 | traefik 5% |
| An edit is coded as itself or as a difference, whichever has been winning | 1%. Always as itself lost 3% |
| Call sites in exception tables count from their neighbours | uv 806,428 to 765,442. The LEB128 contexts had already taken that table from 152 to 122 kB, and this took it to 79 |
| Go's DWARF lines and frames are derived from its function table | Lodestar's own program 127 to 117 kB |
| Ranges in Go's DWARF lists count from their neighbours | The same, 116,726 to 112,351 |
| A jump is predicted from the last eight labels | uv 0.7% |

Knowing a format beat every general idea by far. An earlier note says that an index of the whole source gains nothing. What gains is
the few kilobytes of source at the current place, entered last, so that they win over older occurrences.

## What did not
| Tried | Result |
|---|---|
| Naming a segment's ends by where earlier segments ended and started | 3% on Node.js, nothing elsewhere |
| Remembering what each whole operand became | 0.3% on uv, a loss on etcd |
| Pricing each literal by whether a small model predicts it | 1%, for a slower search |
| Learning from 4 to 64 times more of the text before a literal | At most 1% |
| Half of the contexts for edits | Removing any one cost under 0.1%, so a flag has 12 instead of 20, and a difference 11 instead of 17. The bytes that follow an edit matter most |

We first set aside Go's line table, because it holds statement marks that the function table lacks, and a conversion must keep a file's length.
But the marks alone are shorter than the opcodes, so they fit in their place, followed by zeros. Making the places of inlined calls count from each other gained 0.1%, and was dropped.

Counting from a neighbour beat giving the model the same prediction as a context. The model only helps bytes that are coded; the conversion also lets the search match whole tables.

## Lanes
Each further lane costs about 1%, since it cannot copy from the others. A unit gets as few as let it be applied in half the time that a link of 10 Mbit/s would need
for what it saves over zstd, and at most four. At first we allowed the whole time at 2 µs for each unit of work (41f66d9); on a busy machine it took twice that.
That split TypeScript's two copies of its compiler between lanes, and its patch grew from 99,591 to 120,967 bytes (a00122f). So a split that adds a twelfth to the work is undone.
At the fast effort, modelling an eighth as many edits saved a third of uv's time for 60% more bytes, and was dropped.
A first install cannot meet that at the best effort, so the ground has the quicker ones.
