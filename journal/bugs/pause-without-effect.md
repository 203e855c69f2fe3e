# A pause or a resumption that had no effect

**Showed as** `pause-and-resume-work-after-a-restore`, `pause-is-sent-past-a-staged-rollback`, `carried-resume-takes-effect` and `pause-covers-every-named-cluster`.

**Causes and fixes.**

- A restored ledger counted revisions from where its backup stood. Now an order for a generation from before a restore is always sent, with a revision above the reported one and above the time in seconds.
- An intent behind a rollback was not sent, even if that was staged. Now only one that may begin at once undoes anything, and a paused intent always travels.
- Every intent on media had one slot and one stamp, so a revision was old news. Each revision now has its own slot, and revised older intents are carried too.
- An order meant the app's newest generation, and passed over named clusters that waited for another. It now means the one that its targets wait for, and is refused if they differ.

**Cost.** Two restores from one backup are kept apart by the clock, until the cluster has reported. An unraised ledger refuses an order that it knows to be outranked.

**Tests.** `TestAnOrderAfterARestoreOutranksThoseThatWereLost`, `TestAPauseIsSentWhateverHasFollowed`, `TestAResumptionIsCarriedOnMedia`, `TestAPauseLeavesOutNoClusterThatItNames`.
