# Two reverts by the crew had one audit entry

**Showed** to a tester of sites, who reverted two generations for one reason between two contacts.

**Cause.** The crew's log drops an action that equals the last, since a command is repeated after an election.

**Fix.** A revert's entry names its generation.

**Cost.** None.

**Test.** `TestEachGenerationThatTheCrewRevertsIsInItsLog`.
