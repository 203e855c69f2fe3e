# Reading every package

**Problem.** The code had grown fast, to 112,000 lines. Nobody had read it from end to end, a newcomer had to look up a dozen
coined words, and some words had several meanings. Each package's non-test files were read in full, and some twice.

No package was left out. Tests were not part of the read.

## What we expected, and what was there
We expected to delete thousands of lines. There were hardly any to delete: the commits that only tidy come out about even.

| Looked for | How | Found |
|---|---|---|
| Dead code | `deadcode`, with and without tests; exported names that stand only once | Nothing unreachable. One unused method of the client. A few small helpers that only tests call, which stay |
| Repeats | Runs of six lines, without imports and struct tags | 26 pairs, nearly all of Go's own idiom, such as an HTTP request or a command's declaration. Reading found the real ones, which were shorter |
| Long files | Over 600 lines | None outside tests; the longest had 416. Some had two jobs all the same, and were split |
| Diaries in comments | Words such as "used to" | None |
| Code for b63104b | Every mention of an older version, against what 7496711 does | One guard on a wave's promotion, and some comments. The ledger's first format must stay, since 7496711 founds ledgers in it |
| Hand-written code that a library has | `go fix`; reading | Nothing worth the change but YAML's [four libraries](yaml.md). Bundles' CBOR stays by hand for its CRCs, and `procs` for `Pss_Anon` |

Written once, where they were written two or three times: replacing a file, knowing a full disk, visiting a map in order, blaming the user's input, and reading a priority or a machine's number.

The read's real yield was bugs, none of which a tool or a test had found. In the client, the commands, the platform and the plan's reader alone:
- A login's token went to another fleet's ground, if the environment named one.
- A token of under a second never expired, and an empty `--out` wrote a fleet's keys into the working directory.
- `history` left out the clusters whose outcome was lost, and `clusters` counted a retired machine as up.
- Aliases of one long text in an app file could take all of the ground's memory.
- A file of keys was renamed into place without a sync of its directory.
- `#metered` before a tab was a comment.

## Words
| Was | Is |
|---|---|
| stock | inventory; and the ground's keeping of releases is its retention |
| plea, adrift | epoch request, recovering |
| errand | one-off |
| desk | a cluster's controls, media's exchange, a test's fixture |
| shelf | an agent's `appdir`; the ledger's spilled steps |
| course | an upgrade's progress |
| seal, of a notice | sign. A secret is sealed, and so, as is usual, are a datagram and a full pack |
| roster, of the charter's file | charter file. A roster is the keepers' |
| twin, of a node | copy |
| frugal, meddle | `heaplimit`, `faulthost` |
| job, of a launcher | launch |
| floor, of a notice | cutoff. A floor is the ground's bound on what a cluster may have done |

Renaming across packages that were all being changed was the risk. A type-aware rename would have left every open change with conflicts, and comments in the old words.
So it was a textual script, which could be run twice, and which also served git as a merge driver that renamed all three sides first.
The simulator's records on twelve drawn seeds were the same before and after.

Some stay. *Charter* is the name of a file and of a metric in 7496711, and "fleet configuration" would be taken for `fleet.yaml`. *Job*, *claim* and *epoch* each
have a second meaning, but each is its own field's word: scheduling's job beside Kubernetes's, a custody claim beside a token's. *Floor* still names a pair's earliest
arrival in the checker, and a plain lower bound in a few functions.

## Lines
Go, JavaScript and assembly, at dc201d0 and after. Tests include the packages that only support them. The growth is that of the features and fixes made
in the same days, not of the read.

| Folder | Code before | After | Tests before | After |
|---|--:|--:|--:|--:|
| `api` | 3,110 | 3,150 | 169 | 239 |
| `operator` | 7,596 | 7,978 | 529 | 934 |
| `ground` | 12,965 | 14,246 | 3,416 | 3,878 |
| `cluster` | 9,384 | 9,989 | 3,940 | 4,331 |
| `runtime` | 8,022 | 8,315 | 2,796 | 2,983 |
| `dtn` | 14,860 | 15,864 | 4,359 | 4,830 |
| `content` | 30,173 | 30,588 | 5,335 | 5,425 |
| `protocol` | 4,145 | 4,147 | 984 | 960 |
| `node` | 2,512 | 2,555 | 346 | 346 |
| `platform` | 5,953 | 6,395 | 2,996 | 3,266 |
| `lab` | 13,307 | 15,849 | 2,240 | 3,169 |
| `cmd`, `rules`, `scenarios` | 31 | 31 | 5,870 | 6,682 |
| **All** | 112,058 | 119,107 | 32,980 | 37,043 |
