# Forecasting a patch that does not exist yet

`deploy` answers as soon as the intent is saved, which is before its patch is built. The first version asked the planner, which
had no bytes for it, and printed "~0 B" for a first install. We saw that on the first real deploy.

Share of pairs whose forecast at the save named the right window, in `lab sim`:

| Bytes assumed | day-small | chaos | ack-loss |
|---|---|---|---|
| None, at 7255b07 | 92.5% | 87.6% | 97.2% |
| The new chunks, at 7255b07 | 92.3% | 90.3% | 97.6% |
| The new chunks, just before 68e1d95 | 92.5% | 89.2% | 97.6% |
| The new chunks, scaled by the app's earlier patches, at the same commit | 92.9% | 89.2% | 98.0% |

We expected size to matter far more. The contact plan decides most forecasts, and most misses are late deliveries, which no size
explains. Assuming no bytes errs only towards hope (6.9% later, 0.6% earlier on day-small); whole chunks err both ways (4.6%, 3.0%).

The last row is kept. Its gain here is within what other commits moved, but the bytes are printed too, and on real releases a patch
is a small fraction of its new chunks. An app's first upgrade has no earlier patch, and is overstated.

At first each target was quoted alone, by booking its whole region again. That was 10% of a simulated `deep-ops`, and grew with the targets times the
backlog, on the ground's one loop. It also let every target have the trunk to itself. A generation's targets are now booked together, and guesses of one
size count as one patch. Quoting fell from 13 to 4.5 s, and the share of right windows stayed at 94.2%.

Waiting for the patch before answering would be exact, and would make a save take as long as a build. Not tried.

The intent's own arrival is computed from the time of the save, not from now. Otherwise the ETA would jump to the next window as
soon as one closed, although the intent had crossed and only its report was outstanding. It starts again only when a report made
after that arrival lacks the intent.

## Earlier patches speak only for their own size
After one upgrade that changed a line, a new 3 MB file of random bytes was forecast at a small part of that, though the sample had it right
and the list of dearest files said so. The ratio from earlier patches now covers at most twice the bytes of the largest of them, and may at most halve a
sampled guess. A dry run has no sample, so it counts in full whatever the release has grown by.

## Trials that remain
Every ETA added a whole rolling upgrade to the latest report's time. With three replicas and `minHealthy: 10m` it was 20 minutes late for an install,
whose replicas start together, and 11 for an upgrade under way. It now counts the batches that have yet to be replaced, and half of the
one on trial, from the report that last showed progress. Counting from the latest report made the ETA of a rollout that never got healthy recede for ever.

A time that has passed is shown as now until its report is overdue, and then as none. Showing the report's own time was considered, but `confirmed` says that already.
