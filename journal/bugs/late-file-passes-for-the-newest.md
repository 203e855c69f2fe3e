# A file that was handed over late displaced newer ones

**Found by** two testers. A machine lost power with Monday's dump in its folder. On its return that became the newest: `keep: 1` deleted Friday's, and the next restore loaded Monday's.

**Cause.** A crate's `Order` was the time of its grant.

**Fix.** `Packing.LabelOf` takes off the time for which its newest file has been in the box. That goes by the file's change time, which a rename sets and `cp -p` cannot. Only an age is taken from the machine, so its clock need not agree with the cluster's. A machine's own crates stay in order whatever its clock does. `Span` dates the oldest file, so that old files in a crate with a new one do not count as new for `keep`.

**Cost.** A field in the label, and one in the agent's state. A machine whose clock has gone back across a restart still hands its files over as new.

**Tests.** `TestAFileThatLayOnAnAbsentMachineIsNotTheNewest`, `TestNoClockPutsAMachinesCratesOutOfOrder`, `TestKeepCountsOnlyFilesThatAreSurelyNewerAndEachOnce`.
