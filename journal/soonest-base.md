# The base that makes a release run soonest

**Problem.** Each release was patched from the one before it. So a one-line fix to the running release waited for the 18 MB upgrade that it superseded. Merging did not help: it assumes that a merged patch is hardly ever smaller than the largest that it stands for, and it leaves alone what has been sent.

## Finding the base
| Option | Why not, or what it cost |
|---|---|
| Always build an urgent release from the held base too | Not built. With real costs it doubles the urgent builds, and most releases do follow the last |
| Measure against more bases at submission | What a cluster has changes afterwards. It serves only [the first forecast](#the-first-forecast) |
| Mark such patches in the catalogue, so that followers need not measure | The same order may exist already, unmarked, for a cluster that lacks the upgrade |
| **Each replica compares manifests, and samples only where another base looks as near as the usual one** | The fix takes 0.06 of the time that the upgrade's bytes need, on real processes |

A base counts as a fork only if its patch is under nine tenths of the largest that it passes over. A line of releases never meets that, so the rules for merging, which were [tuned](which-patches.md), still decide there. The usual patch is begun during the comparison, so an ordinary deploy waits for nothing.

## The first forecast
A deploy is answered before any replica has compared manifests, so a fix was forecast behind the upgrade that it passes. A submission is now also measured against up to four releases that its clusters hold. Only the nearest base is sampled, so that costs a comparison of manifests. On real processes a fix behind 18 MB went from "~18 MB" to "~152 B". If the bases tie by their chunks, each is sampled. Below level 4, a tie shows a fork only if the changed chunks are few.

Trying that by hand showed the opposite error, which no test had: a forecast counted what was shipped and its own guess, but no earlier patch that was still being made. A small change just after a large one was forecast for 92 s, and ran at 2,211 s. Those guesses are now added.

## A cluster that has moved on unheard
The root of the shipped path is always kept, so a fix from it applies whether or not the upgrade has arrived. A release that a report caught in passing may be gone. The fix is then sent both ways, if the short one costs at most half. The cluster needed no change: once it has the release, it asks for neither patch.

## Mistakes
- **I trusted the ledger's measure of each release,** taking it to be against the release before. For a hotfix the ledger measures the second generation against the upgrade, so it looked tiny, no fork was sought, and it was patched from the fix. A half-sent upgrade started again: 78 s against 50 on real processes. A second fix waited for the whole upgrade. My unit tests had built their own measures, and passed; a tester found both. The planner now goes by the patches themselves (49.9 s, as with no hotfix), and a test in the simulator counts the bytes.
- **A rule for restarts also caught new pairs.** A first install was sent as an old install and every patch since, until a merge replaced it.
- **Never patching from a hotfix** looked a sure gain, since one trace had three such patches of about 160 MB on one trunk. On 20 draws of `ack-loss` with hotfixes, the urgent mean went from 2.1 to 2.9 minutes and the mean from 31.1 to 31.0. It was not committed.

## Who is still late with a hotfix
On 39 fresh draws of `day-small`, 17 urgent pairs were over 30 minutes late. They were sorted by the ops around them, and five draws were traced.

| Pairs | Cause |
|--:|---|
| 9 | A required generation came shortly before, and must settle first |
| 3 | The cluster was still getting its first install |
| 3 | A rollback followed. While one waits, no older deploy is sent or begun, even one that it does not undo |
| 2 | Not traced |

They are 1.2% of the urgent pairs, so the p99 falls among them. The model behind the targets moved each urgent op to a twin of its app, which has no required generations and no later rollbacks. The third cause could be removed, by changing `Pair.Unsent` and the cluster's rule together; that was not tried.
In `ack-loss` and `rush`, traces also showed fixes of code that were built on a reported release which the cluster had left.
