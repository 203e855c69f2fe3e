# A revoked token worked on two replicas after a vouching

**Found by** the tester of the operator's tools. A ground had been upgraded over its links and not yet raised. Two disks were lost, and the survivor, which had missed a revocation, was vouched for. The command said that the tokens were suspended, but two replicas took the revoked one, also after they had upgraded.

**Cause.** The emptied replicas ran their installed 7496711, which ignores the part of a vouching that suspends tokens and doubts levels. Those marks are left out of the digest, so nothing showed it.

**Fix.** A vouching that may have lost commands is refused while a replica in reach runs that program.

**Cost.** The new package must be on those replicas before such a ground goes on.

**Test.** `TestOneSurvivorIsNotVouchedForBesideReplicasThatWouldSuspendNothing`.

## A replica on 7496711 that joined later took the suspended tokens

**Found by** the tester of that fix.

**Fix.** A replica that joins copies the records, and does not apply the vouching. So a suspension is now stored in a form that 7496711 refuses: a token and a session as long expired, and single sign-on with no client id. What `token resume` puts back is kept in remarks of the same record, which that program never writes again.

| Not chosen | Why |
|---|---|
| Revoke them through the log | The last admin's token cannot be revoked, and none could be resumed after `levels raise` |
| Issue each again through the log, as expired | The older replica would drop the true expiry, and differ after a resume |

**Cost.** The older replica says "expired", and not "suspended". Until the ground is raised, a suspended token does not count as the admin's that must remain, so one who vouched with a token that expires must create a lasting one before revoking.

An older replica that first comes in reach between the vouching and its commit gets the entry, and not its effect. So a vouching that suspends is written in a form which that program cannot read, and it stops there until it has this version or an empty disk (`TestAnOlderReplicaCanApplyOnlyAVouchingThatSuspendsNothing`).

**Tests.** `TestAReplicaThatJoinsOnTheReleasedProgramRefusesSuspendedTokens`, `TestWhatIsSuspendedIsRefusedWithoutItsRemarksAndResumesAsItWas`.

## A vouching went to the replica on 7496711

**Found by** two runs of `.ci/run`, by chance. The command came before the survivor answered operators, though its peers had met it. An emptied replica on 7496711 took it, suspended nothing, and the command reported success.

**Cause.** The client asked the first replica that waited. A vouching that is asked of 7496711 is that program's own; to read more into its entry would make replicas differ.

**Fix.** The client asks a newer replica if one waits. It asks an older one only if the ground's state is on such a replica, or all three are older, and the command then says that no token is suspended. Otherwise it refuses.

**Cost.** For a ground on 7496711, the addresses must include a replica that has its state.

**Tests.** `TestAVouchingGoesToAnOlderReplicaOnlyIfTheGroundRunsThatProgram`, `TestAnEmptiedReplicaOnTheReleasedProgramIsNotAskedToVouch`, `TestAGroundOnTheReleasedProgramIsVouchedForAndSaysThatNoTokenIsSuspended`.

## A load balancer handed a vouching to the replica on 7496711

**Found by** the author of the fix above, by reading, and then seen on real processes.

**Cause.** The client names the replica that it wants, but 7496711 passes nothing on, and took the request itself. Also, an older replica that answered for the first and the third counted twice, so two emptied ones passed for a whole ground on that program.

**Fix.** The client asks a newer replica with `PUT`, which 7496711 refuses, and counts each replica once.

**Cost.** Behind a balancer the command may be refused until the older replicas have this version, or it is given the replicas' own addresses. A `POST` that another program sends to 7496711 is still that program's own vouching.

**Tests.** `TestABalancerHandsNoVouchingToAnEmptiedOlderReplica`, `TestAnOlderReplicaThatAnswersTwiceCountsOnce`, `TestABalancerCannotHandAVouchingToTheReleasedProgram`.
