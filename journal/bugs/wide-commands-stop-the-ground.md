# A wide prune, its undo, `--release N` or `--hotfix` stopped every write

**Found by** the tester of wide fleets, and a sweep for the same mistake. At 3,000 to 5,000 sites each took from 30 s to minutes, urgent rollbacks failed meanwhile, and the undo unseated one leader after another.

**Cause.** A claim and a generation each list all their clusters, and rules copied or decoded one for each target. Two large generations also emptied the memo in turn. Undos and cancellations were decided on the leader's loop.

**Fix.** What all targets share is worked out once, and the memo keeps 16 generations however large. Undos and cancellations are decided on a snapshot, like other wide commands: the rules that follow them already cloned other apps' pairs.

**Cost.** The memo may hold more than 32 MiB.

**Test.** `TestNoCommandsWorkGrowsFasterThanItsSites`, `TestNoCommandReadsMoreForEachSiteOfAWiderFleet`, `TestEveryKindOfCommandIsPlayedInAWideFleet`, `TestEveryWideSubmissionIsDecidedOffTheLoopAndAlike`.
