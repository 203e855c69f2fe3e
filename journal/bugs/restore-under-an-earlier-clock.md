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
