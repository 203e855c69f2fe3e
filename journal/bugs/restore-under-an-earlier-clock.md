# A restore under an earlier clock was ignored, and could reuse numbers

**Found** by reading, from the manual's admission that numbers after a vouch rest on the ground's clock.

**Cause.** A vouching's epoch is its time. If the backup lacks a vouching at a later time, the restored ground signs below what the sites hold, so they take its shipments, receipts and charters for old ones. Nothing said so. A report raised the counters only if it named a lost generation or request.

**Fix.** Each report already gives the highest epoch that its cluster has heard. One above the ledger's now makes every counter jump past it, and raises `ground-restored`. `fleet apply --move-ground` then begins a higher epoch in the ledger, which the notices carry.

| Not chosen | Why |
|---|---|
| Pass the epoch unasked | A ground that has been replaced sees the same, and two would outbid each other |
| Refuse to vouch under an early clock | The backup cannot know the time of a later vouching |

**Cost.** A field more in the ledger, and in an amendment. It needs the ground's level raised. Before the first report nothing on the ground knows better, so a number can still be given twice, or below one that has run. On real processes such a deploy never ran, and `history` called it unknown.

**Tests.** `TestAGroundWhoseClockWentBackPassesTheVouchingThatItLost`, and on real processes `TestAGroundRestoredUnderAnEarlierClockTakesTheFleetOver`.
`TestKnownBugARestoreUnderAnEarlierClockNumbersTooLowUntilAReport` shows what is left.

**Why that stays.** The restored ground has the backup, its clock and nothing else. It is in the same state whether or not a later vouching was lost, and the lost one may have had any time. So whatever number it gives, a lost ground may have given a higher one.

| Considered, and not built | Why |
|---|---|
| Save nothing until each target has reported | Every restore would then wait on a round trip, which may take days, even for a rollback |
| Take the latest of several clocks | Any one of them that is ahead would then cause this at the next restore |
| Save the deploy again under a higher number, once the report has come | Only the clocks say whether it was saved after the cluster's generation. A ground that was replaced, and is later returned to, has the same records, and would put its old release over a newer one |

So a person must decide. `wait` fails and says to deploy again, and `apply` finds the app different.
