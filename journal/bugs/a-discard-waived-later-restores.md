# One `data discard` let later restores load an older dump unasked

**Found by** a reader of the data's fixes. Each case was then shown on a simulated cluster.

**How it showed.** A person ended one restore's wait for a controller that was out of reach. That restore then passed over a newer dump which a machine was still handing in. For the rest of the epoch, a new, moved or reinstalled replica loaded whatever was in reach. The waiver of a lost file also covered an older loss in another box.

**Cause.** The waiver belonged to the app and named only an epoch or a time. It overruled every reason for which the outbox was unsure.

**Fix.** `known.Waiver` names the box, the absent computers, and the machines that waited. A machine leaves it once it has data or is no longer a home. The waiver of an absence ends with that absence, and covers no dump that is on its way.

**Cost.** Each later restore asks a person again, for as long as the computer is away or the box has no newer file. `Homes.Waiver` is a new field, which 3.0 skips. If 3.0 drops it, the person is asked again.

**Tests.** Those in `internal/cluster/restore_waiver_test.go`.
