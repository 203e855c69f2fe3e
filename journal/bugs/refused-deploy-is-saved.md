# A deploy that exited with 2 was saved all the same

**Found by** the tester of wide fleets, with no fault. A deploy of 26 kB of settings and one override to 2,000 sites was refused for its size, and `history` then had it.

**Cause.** A client that waits asks the other replicas too. A follower refused the command, outside the log, and the leader had no such bound. Any refusal that a replica made by itself could do the same, as for a label that had just been removed.

**Fix.** Every replica checks a command's size before it asks who leads, and a follower sends a long one in parts. From level 5 equal specs are sent and stored once, so few are long. A submission or a change that a replica refuses by itself is closed in the log first, and gets whichever answer came first.

**Cost.** Such a refusal takes one more write, and is final for its request id, like any other.

**Test.** `TestARequestThatOneReplicaRefusesIsSavedByNoOther`, `TestAFollowerSavesADeployThatNoEntryHolds`, `TestEqualSpecsAreSentAndStoredOnceWhereEveryReplicaReadsThat`.

**The simulated operator.** Four of the first 500 seeds, and the saved 3019261, then failed: after `keys resume`, their operator repeated a refused deploy under the same id, and got its first answer. No safe rule tells such a repeat from a late copy of the first attempt. The operator now takes a new id there, as it did after a refusal for quota. The checker is unchanged, and the deploy must still be saved.

A second reader found that slightly less strict: no seed now shows that such a repeat is refused again, which that tester then showed on real processes. The refusal now says to use a new id, and so does the manual.
