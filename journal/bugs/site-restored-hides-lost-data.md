# `site restored` hid that data was lost

**Showed** first in drawn seed 73500139, and then to a tester on real processes. A site was put back from images, and told so, as the manual demands. A stateful app went on with older data, or none, and no `data-lost` was raised. Untold, it was raised. Nor did an image of under five minutes ago raise it, even when told, or after an orderly shutdown.

**Cause.** An older disk is known by comparing its mileage with the keepers' record, and `site restored` deletes that record. If the image was older than the deploy that made the app stateful, and that was on probation, `lost` counted only the replicas of the stateless good version. It counted the target's only if a disk was new, which an image is not.

**Fix.**
- `site restored` tags each replica's data. The agent reports the tag, and keeps it until a leader says that the keepers have recorded the loss. So no crash between the two loses the alert, and a later loss of the record does not repeat it.
- A tester of that found that a site which is upgraded over its link runs the `site restored` of its package, 4.0, which sets no tag. So an agent also sets the tags at its start if its keeper's file has been deleted.
- `lost` counts the target's replicas if any machine may be an image.
- An agent that is told to stop raises each replica's mileage, and waits to hear that it is recorded.

**Tried on paper.** Resetting the mileage needs no new field, but says nothing once the record is gone. Dropping the tag at the next permit races with the record of the loss.

**Cost.** An agent that has run a stateful replica stops up to two seconds later if its leader does not answer, as one of 4.0 does not. The alert is needless if the app's data is on a disk that was not put back, or if a rebuilt record's target had never begun.

**What is left.** An untold image from the last five minutes before a power cut is the same disk as one that lost power then. Only a record for each of the app's writes could tell them apart.

**Tests.** `TestAnImageThatTheCrewTellsOfIsNamedOnce`, `TestAnImageFromBeforeAnAppBecameStatefulIsNamedDuringItsProbation`, `TestAYoungImageIsNamedAfterAnOrderlyStop`, `TestRestoredMarksEachReplicasDataAsOld`, `TestAnAgentNoticesTheRestoredOfAnEarlierRelease`, and the seed.
