# Only 4.0 runs beside this release

## The problem
Release 4.0 ran beside 3.1, and about twenty rules asked whether a site had level 4. Several known bugs existed only below that level: a site that was reinstalled from 3.0 loaded an old dump over newer data, and a cancellation could start what `--to last-good` had left. Fixes also need somewhere to put a field that 4.0 would misread, which is level 5.

## A site below level 4
A restore of an old backup, or a replacement of every program by hand, still leaves one there.

| Option | Verdict |
|---|---|
| Refuse by name each command that could go wrong | Not built. Rollbacks would be among them, just after a restore |
| Treat it as level 4 everywhere | Not built. No disk that 3.1 wrote is marked complete, so its keepers would all count as empty |
| The ground serves it as level 4, and the site goes by its own number | Chosen: `Fleet.Served`. Every program that can run there reads the sealed forms, and an older package gets only its upgrade |

Keys and the ledger's format still go by the real number, and refuse by name.

## Hiding from 4.0
Release 4.0 begins no app once it hears of a level above its own. That was not enough, by reading:

| Way in | What 4.0 would do | Now |
|---|---|---|
| An intent, a request or an answer | Unwrap it, and drop fields that it lacks | Wrapped once for each level from the fourth. It undoes one, and finds nothing |
| A sealed command of the log | Store the record without those fields, and count it, so that its copy looks current | The record is under a new key. The tally has a level, which 4.0 drops, so the upgraded controller takes the leader's records |
| Its own comparison of tallies, as leader | Make the upgraded controllers drop their records | Passed over |
| A keeper's look | Mark its disk, or another's, complete, though it was shown no app | The mark has its program's level, and its word to others is ignored |

## What went
The gates for repeats, `GoodBelow`, returns that the cluster chooses, patch format 4, charts, Docker's habits, own values, carriers, searches, large releases and the logbook's detail. The guard for 2.0 and the rule that kept a `restore` from 3.0 went too, since sealing covers both. So did the client's fallbacks for a ground of 3.1, and the reading of a relay's version.

What brings a wiped node its upgrade stays. So do `Ties.Excludes` and `Ties.Suits`, which steps that 3.1 stored need.

## Shared cases that lose their subject
Those that run 3.1 or 3.0 beside this release can no longer be set up.

| Case | Instead |
|---|---|
| `conceded/reinstall-from-3.0-loads-no-dump-over-a-volume` | `TestAnOlderProgramReadsNoIntentThoughTheGroundHasLostItsSitesRaise`, and `TestAFleetWithAnOlderPackageComesByTheReleasedProgramAndCatchesUpAfterAWipe`, which has the refusal |
| `conceded/cancel-at-level-3-starts-nothing-that-last-good-left` | The same refusal. `GoodBelow` no longer depends on the level |
| The two in `operating` with a neighbour on 3.1 | The same refusal |
