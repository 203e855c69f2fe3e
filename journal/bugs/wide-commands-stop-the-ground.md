# A wide prune, its undo, `--release N` or `--hotfix` stopped every write

**Found by** the tester of wide fleets, and a sweep for the same mistake. At 3,000 to 5,000 sites each took from 30 s to minutes, urgent rollbacks failed meanwhile, and the undo unseated one leader after another.

**Cause.** A claim and a generation each list all their clusters, and rules copied or decoded one for each target. Two large generations also emptied the memo in turn. Undos and cancellations were decided on the leader's loop.

**Fix.** What all targets share is worked out once, and the memo keeps 16 generations however large. Undos and cancellations are decided on a snapshot, like other wide commands: the rules that follow them already cloned other apps' pairs. A cluster's own release is measured and inspected for that cluster alone, and no longer against every other's.

**Cost.** The memo may hold more than 32 MiB.

**Measured.** Three replicas shared four cores of a machine with a load of 50 to 190. They had 10,000 sites, and an app with 2 kB of settings, an override and a secret of 2 kB. Each of `apply`, its undo, `deploy`, `queue cancel`, `--release`, `--hotfix`, `rollback`, a prune and its undo was saved, in 8 to 51 s, and the leader stayed. The slowest urgent rollback beside each took 1.0 to 2.7 s, but 4.7 s beside an `apply` and 8.7 s beside the hotfix. The leader's memory peaked at 5.2 GB. This was one run.

**Test.** `TestNoCommandsWorkGrowsFasterThanItsSites`, `TestNoCommandReadsMoreForEachSiteOfAWiderFleet`, `TestEveryKindOfCommandIsPlayedInAWideFleet`, `TestEveryWideSubmissionIsDecidedOffTheLoopAndAlike`, `TestAClustersOwnReleaseIsMeasuredOnlyAgainstWhatThatHas`.
