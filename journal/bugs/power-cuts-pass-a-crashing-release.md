# Power cuts let a crashing release pass its probation

**Found by** a reader of the journal, and shown by a tester. Each instance would have crashed after three minutes, and the power failed every two.

**Cause.** Short runs added up to the probation, and none ended in an exit.

**Fix.** Some instance must have stayed healthy for a third of the probation, or an hour. With no fault that is always so, unless the third exit fails the release. A release with several replicas whose instances last longer than that can still be helped by power cuts. To ask for more would delay sound releases past what `TestOnlyRunningTimeCountsWhateverHappensToTheLeaders` allows.

**Cost.** A site that loses power or its leader more often than that passes no release. Status says why.

**Tests.** `TestRunsThatPowerCutsEndEarlyPassNoProbation`.
