# Patches in the fewest bytes

## The problem
An earlier experiment beat the best public tools by about ten times on nine real pairs. It held everything in memory (2.2 GB at
worst), mixed in floats, trusted its input, knew only x86-64, and did not pay for getting compressed bytes back. The product had
to pay for all that and still be smaller. All figures here are single runs on a shared machine, at loads from 20 to 90.

## Result
`best_tool` is the smallest of six public tools, measured before the product existed. `best_tool_inflated` lets them work on inflated contents.

| | Must | Goal | Measured |
|---|---|---|---|
| `best_tool` over ours, geometric mean | 5× | 12× | 18.4× |
| `best_tool_inflated` over ours | 2× | 4× | 6.8× |
| Worst pair, ours over `best_tool` | 1.15 | under 1 | 0.61 (TypeScript) |
| The experiment over ours | | | 1.92× |

`docs/patches.md` has every pair. Against the three tools run side by side, the tuning pairs gain 19.3× and seven fresh ones 5.2×.
Part of that gap is the mix: no fresh pair is an image (2,088×) or has compressed DWARF (110×). Like for like, Rust gains 5.8×
tuned and 4.7× fresh, C 16.8× and 11.5×, Java 12.6× and 15.7×. Helm, a stripped Go binary with much new code, gains 3.4×.
The fresh pairs were first run after the models were fixed. Only the time budgets changed afterwards, and one of those changes
was narrowed because it cost 5% on fresh esbuild. Earlier commits of Lodestar's binary than those in the table were among the tuning pairs.

## Steps
Bytes. The first row already has the matcher, inflation, address prediction and context mixing: their separate worth was known from the experiment.

| Step | TypeScript | PostgreSQL | etcd | kubectl | Groovy | Next.js | Python | uv |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The experiment | 216,453 | 58,097 | 390,603 | 3,947 | 140,107 | 61,595 | 74,733 | 1,558,773 |
| First version (4890793) | 139,786 | 47,860 | 155,747 | 3,808 | 124,229 | 41,401 | 64,670 | 1,171,131 |
| Lanes, for speed (3e60399) | 140,611 | 48,151 | 156,208 | 3,851 | 124,611 | 41,302 | 64,792 | 1,193,623 |
| More of DWARF, Go's function index derived, exact BestSpeed | 140,611 | 48,151 | 130,484 | 2,823 | 124,611 | 41,302 | 64,792 | 1,193,623 |
| Tables count from their neighbours, contexts per file, first costs (e7ccdf2) | 127,798 | 45,201 | 105,591 | | 100,100 | 31,785 | 62,398 | 916,718 |
| Coordinate descent over the costs and rates | 116,508 | 44,446 | 93,277 | 1,977 | 88,167 | 24,538 | 59,745 | 926,344 |
| Budgets for time and memory | 117,681 | 44,666 | 93,427 | 2,000 | 88,743 | 25,003 | 59,885 | 931,522 |

## Decisions
**Units, not one delta.** Changed files are grouped into independent deltas of up to 32 MiB of target. That bounds memory and
shares out cores, but an edit repeated across units is paid for twice. Trying 28 MiB saved about 10 MB of memory and cost 29% on
Next.js, whose eight similar bundles it split, so it went back. That sensitivity remains: units follow path order, not similarity.

**Shifts come from the segments.** The experiment sent a map of address shifts beside its segments. Here the segments are the
map, and only its mistakes travel: 240 overrides and 771 bytes for PostgreSQL.

**A Viterbi parse.** bsdiff's greedy scan has no idea what anything costs. The parser keeps eight alignments and prices each byte.
I guessed 12 bits to start a segment. The search settled near 40 for binaries and 55 for text, because the literal model finds
short repeats more cheaply by itself. Mismatches were cheaper than I guessed: 7 bits, not 11.

**Predicting where the next edit is.** A distance costs over a byte. Patterns that were edited before get a flag instead, and so
does every byte for a while after an edit. Going from 24 such bytes to 274 gained 3.5% overall and takes time, so the encoder picks the span from a budget.

**Making tables position-free beat predicting them.** In uv, switch tables cost 157 kB although their entries were known
addresses, because one wrong alignment spoils all of them. Storing each entry relative to its table's first gained 11% on uv and
5% on PostgreSQL. The same for relocations gained 4% on uv.

**Imitating compressors.** Calling Go's flate would tie the format to a Go version, and cannot reproduce zlib. So twenty settings of
both are spelt out, and a recipe lists where a stream departs from the nearest. On 12 MB of PostgreSQL, every level of Go, zlib and gzip took
under 1.2 kB of recipe before entropy coding. klauspost's levels 9, 5 and 1 took 15%, 31% and 54% of the stream, so such recipes are
patched against the base's, and with no base the file stays compressed. I assumed that replaying the last 192 KiB would bring any writer
back into step, which would let all segments of a stream run in parallel. It does not for writers that skip positions: BestSpeed left
17 kB of recipe in etcd, and level 2 left 88 kB on test text. Those now carry state from segment to segment.

## What did not pay
| Tried | Result |
|---|---|
| Predicting x86 8-bit jumps | No gain overall, for many more fields. Removed. arm64's conditional branches gained 2%, and stayed |
| An index of the whole source for the literal model | 0.6% at best, for 32 MB. Removed |
| Training the mixer, not just the counts, on the text before a literal | More training made TypeScript larger. Now only counts learn |
| A faster learning rate | Twice the first guess lost 2.6%; half of it gained 0.7% |
| The strong coder for any first install | 14% under `zstd -19` on Python, but over two minutes to apply. Kept up to 64 MiB |

## Time and memory
The first version took 14.0 s and 10.6 s on uv, and 10.0 s and 3.3 s on kubectl. Profiles showed cache misses, not arithmetic. Huge
pages, an out-of-place sort, parallel indexing and lanes brought those to 6.1 s and 4.1 s, and 2.9 s and 1.0 s. Two lanes cost uv 2%.

A made-up worst case, 250 MB of floats with one byte of each changed, gave 226 MB: nothing matched for eight bytes, and what did
was dropped to save time. Aligning pieces by offset and sending dense edits through zstd gives 87 MB, in 30 s and 8 s.

The goal of 128 MB to apply is missed. The idle binary takes 34 MB, a unit's source and target up to 66 MB, and the models 20 to 48 MB,
so most pairs take 125 to 170 MB. An executable is held whole with its base and 12 bytes for each address in it: 220 to 385 MB.
Less would need the source read from disk at random, and smaller units cost bytes on every link. The goal of 10 s and 2 s for 250 MB
is met by the 220 MB Python pair's patch step, and not by that much recompiled code (29 s and 9.5 s), where the strong coder's two microseconds a byte are the limit.

## Left on the table
Executables' `.hash` and `.gnu.hash` are 14% of the PostgreSQL patch, and `.gcc_except_table` 14% of uv's. About 40% of the Python patch
is incompressible bytes inside shared libraries, which I did not identify. Hashes of other files, in manifests and `RECORD` files, are not derived.
