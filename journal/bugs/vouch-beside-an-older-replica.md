# A revoked token worked on two replicas after a vouching

**Found by** the tester of the operator's tools. A ground had been upgraded over its links and not yet raised. Two disks were lost, and the survivor, which had missed a revocation, was vouched for. The command said that the tokens were suspended, but two replicas took the revoked one, also after they had upgraded.

**Cause.** The emptied replicas ran their installed 7496711, which ignores the part of a vouching that suspends tokens and doubts levels. Those marks are left out of the digest, so nothing showed it.

**Fix.** A vouching that may have lost commands is refused while a replica in reach runs that program.

**Cost.** The new package must be on those replicas before such a ground goes on.

**Open,** as the fix's tester showed. A third replica that joins later on 7496711 takes suspended tokens until it has upgraded (`TestKnownBugAReplicaThatJoinsOnTheReleasedProgramTakesSuspendedTokens`). Revoking them through the log, which that program follows, has not been tried. A vouching that is asked of a replica on 7496711 is that program's own, and suspends nothing; to read more into its entry would make replicas differ.

**Test.** `TestOneSurvivorIsNotVouchedForBesideReplicasThatWouldSuspendNothing`.

The test met that second case by chance in two runs of `.ci/run`: its command came before the survivor listened, and so went to the replica on 7496711. It now names the survivor's address.
