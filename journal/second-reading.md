# A second reading of changed tests

A wrong test may be replaced only by one as strict, checked by someone else. This is that check of every change since 19a2076 to an existing test, checker rule, simulated operator, fault-run rule, known issue or limit. Most verdicts are by reading. The reader's own changes to rules, below, have had no second reader.

## Seeds

| Seed | Trace | Verdict |
|---|---|---|
| 5261 | A machine returns, and its stand-in is stopped as surplus at 8,662.1 s. A drain of a third arrives 2 s later and needs it again | The rule's. Nobody could foresee the drain. `wasSpare` knew only a death, and now takes a drain or a retirement that falls between the stop and the start |
| 12002268 | Override at 21,640 s, a required deploy at 27,411 s, and the ground hears at 27,564 s | The rule's, which lacked a limit that the manual had. The wait is excused only for what was saved before the ground heard. No contact fell in those 153 s, so a ground that logged each sending could have known better, for a replicated write before each |
| 16100021 | One app of a group starts before the other has arrived, 7 s after the ground has declared a roster | The rule's. The promise says "unless its cluster has lost its records". It now asks for a new epoch and for its cause, as a floor does |
| 12001249 | A need is not met by a later deploy of an older release | `lacksCodeOf` is right. The product also goes by every step in the ledger, skipped or not |
| 15200146 | `keep` dropped a file for a newer one that the lab had not seen taken | The rule now counts the newer files that are listed, as the manual does. The saved case passes |
| 16100311 | A broken model changes with its user, and another broken one follows at once. The first is kept as the fallback unproven, so the reverted code never runs again | The product's, fixed in a6824ed1. The case now ends on the good model. It is not saved, since it takes 8 s and a story covers it |
| 4110026 | One ground disk takes 19 s for each sync. The other two are lost together, 17 s after a report | The rule's, since the promises assume one loss at a time. It excuses only what came within two of that disk's syncs, so a disk that is merely slow still excuses nothing |

## Bugs that a change had hidden

| Change | What it hid | Now |
|---|---|---|
| The purge client gave no verdict while a fetch was still on its way | Each new leader began the wait for a lost part anew. With a relay wiped and the leader killed hourly for a day, a file came only once that ended, at 29 h 9 min | A machine's note of what was handed over expires, and it comes at 11 h 9 min, for as many bytes. Outboxes had the same bug, fixed in c1fe0aad. The client judges the fetch even if the purge is never accepted |
| The lab's operator gives `--built-on`, for 5176 | That operator was careless, and may be mended. But "never takes a cluster back to older code" rests on a guess where the files give no sign, and the ground could refuse to guess | A known issue, with a test. Refusing would also refuse most fixes of one large program |
| A new limit: an image under an hour old raises no `data-lost` | The hour is a choice of cost, and no bound on what can be known | A known issue, with a test. The limit keeps only what looks like the app's own writes, or follows a lost record |
| A new limit: outbox files that came after the backup | The loss is a limit, but its silence was not | `outbox` names the time in doubt. The want of an alert is a known issue, with no test |
| An outbox's limit: a file that is handed over again counts twice | It loses data. With `keep: 2` and two files, the older is deleted | A known issue, with a test. The ledger trims by crates' counts and knows no names, so no small fix was found |
| The calendar's page: a site that is wiped to 2.0 takes an upgrade or a restart in a freeze | The ground could withhold both | A known issue. Its test covers only the upgrade's form |

For the fetch, handing the next leader the time that is left was rejected. Its first receipt counts as progress, and would begin the wait anew.

## Strictness restored

- `mustServe` asked nothing of an app if the other had ever been able to compete for its room. It now takes off only the machines that the other has lately filled. 400 fresh seeds did not trip it.
- A slow disk counted as a silent keeper, and so could justify a floor.
- The fault run took the outcome `replaced` of any app. Only one with a probation can have it.

## Accepted

| Change | Why |
|---|---|
| One rule for floors | Whether the last generation failed says nothing of whether the floor ran, so the wider case follows from Ordered. Each floor now needs a cause, a note and an alert. It does not check that the two silent nodes were keepers |
| bae7821d | Its excuse is gone, and the limits now admit silent keepers |
| The test of an app behind a failed migration | It still leaves the app down under the old floor, but the ground no longer gives that floor where reports prove that nothing began |
| `space-is-freed` | 98% of the space is stricter than half. Erasure was never promised |
| `stop.grace` of 6 s | Five minutes let a worker outlast the rule's 30 s by right |
| `site release`, repeated | A refusal for want of keepers leaves the hold, and the wait is bounded |
| No Basic header under 2.0 | A released program cannot be mended. What it leaks into the logbook is a known issue, and still has no test |
| `judgedAgain` deleted, the tests of small sites, `known`, the examples | Stricter, or the same assertions in new words |
| `beganBetween`, for a purge | A look that does not list the app cannot say whether the purge has come and gone |
| `fits`, `machinesTaken` | They go by what a machine offers, and what runs there |
| `mayFail`, `mayStick`, `misreverted`, for reservations | As coarse as they were for ports: any rival excuses them. They could go by `crowdedMachines` too |
| The outbox's `checkLeft` and `copies` | A newer crate is the newest, and the promise speaks of computers in service |
| `tainted`, `answersFor` | Each is bound to a model that the version really ran on |
| `checkFilesAtRest` passes over a model behind a stuck user | Its wait is right, and the user's rules judge the cause. It also skips the check of the model's reported status, which it need not |
| A deploy by hand keeps what it awaits, in the ledger's test | The old assertion was the known bug |
| `unhurried` leaves Files alone | They have no rollout of their own to lengthen |
| The wave test of Files expects no ticket after a lost log | It still demands that none comes early, and that the probation ends |
| c1426636 | It mends the product, and changes no rule |
| A model's restarts left out of `checkRestarts` | `checkModelChanges` bounds them |

Fourteen rows left the known issues. Eleven were fixed, each with a test. Three were narrowed, and their rest is listed: glued base64, a container's volume from 2.0, and the first forecast of a fix. The last has no test of what is left.
