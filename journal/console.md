# The console: static pages over the public API

## The problem
The console must obey the API's roles, stay live, show strangers' text safely, and build with `go build` alone.

## Shape
| Option | Why not, or why |
|---|---|
| Pages rendered on the ground, with a cookie | A second path to the ledger with its own checks, and a cookie needs a defence against cross-site requests. Every change of age is work for the ground. Not built |
| A framework | Needs a build step or a copied bundle. Not built |
| **Plain modules that call `/v1` with a bearer token** | No cookie, so no cross-site request; no second set of role checks. The price is `dom.js`, about 100 lines that patch a tree in place, so that focus and typing survive updates |

`dom.js` has no way to set markup, and Trusted Types with no policy makes the browser refuse any that is added later.

A browser cannot run the chunker or the YAML reader, and a second copy of either could give another release id or another
spec. So the ground reads both files (`/v1/specs`, `/v1/archives`), at the cost of sending whole archives. `ReadApp` could not
be used for that: it reads the files and variables that a spec names as secrets, which on the ground would be the ground's own.

Single sign-on reuses the device flow, run by the ground. A redirect flow would need each replica's address registered at the
provider, and the provider's origin in the content security policy.

A forecast is pinned with `ifGeneration`. The first idea, the trial's generation less one, is wrong after a restore has jumped
the counters, so a trial now says what it `follows`.

## The grid
All figures are from a 32-core machine at a load average of 35 to 75, by the tests in `console_speed_test.go`. With 260 apps on
each of 40 clusters, every other page opened within 170 ms.

| Grid | Opens | Draws again | Commit |
|---|---|---|---|
| Every cell | 1,115 ms | 569 ms | a99596c |
| `content-visibility: auto` on each line | 500 ms | 257 ms | 1d0e67a |
| **Only the lines in view** | 158 ms | 63 ms | b3d532c |

The second keeps the browser's own search, and I expected it to be enough. It skips layout, but 10,400 cells are still described
and compared every second. On the sparse `deep-ops` fleet the three open in 97, 128 and 51 ms, so that fleet alone would have hidden this.

## 300 consoles
| Change | Reads at p99 |
|---|---|
| Every read repeated after any news, so every 4 s here | 115 ms (load average about 35) |
| Fleet-wide reads only every 10 s | 913 ms, and 785 ms under the profiler (50 to 75) |
| **Watchers share a guess** | 144 ms (about 60); 40 ms (about 15) |

I blamed the polling, cut it by 60%, and the next run was eight times worse. The runs differ in the machine's load, so the first
row cannot be compared with the others. A profile showed the real cost: until a patch is made, each status row books the whole
backlog afresh to guess its ETA, and after a deploy every watcher asks for the same rows at once. That was half of the time on the
ground's loop. A slower machine should make it worse twice over, since patches then stay unmade for longer. Answers within one second
now share their guesses. The slower polling stayed, as it costs little. The aim of 100 ms is not shown; a quiet machine is the next thing to try.

## What using it found
- The watch's `error` event was taken for an update, which left a revoked operator looking at a page marked live. The browser test caught it.
- A journey called an intent confirmed when it was only on carried media. `explain` had the same fault.
- Status gave no reason for a failure, though the API promised one: the cause travels with the outcome, not with the report.
- History showed old generations as "running". They now read "succeeded".
- A promotion names no wave, so one confirmed just after the wave had opened by itself would open the next. The dialog now
  withdraws it; a race of milliseconds remains, as it does on the command line.
- Contacts last minutes and the axis is hours, so bars alone said little. Naming the cargo in the gap after each bar made the timeline readable.
