# A new computer could not take the place that it was given

**Showed** to a tester of the ground's durability. The ground was left with two replicas, once after two addresses were changed in one edit, and once after a move back.

**Cause.** The first looked for a survivor on the other new computer. The second had heard that its address was evicted, and had ended its sessions for good.

**Fix.** `replicas replace` asks the newcomer whom it finds, and is refused if that is another. An evicted computer restarts once it hears that it has its number again.

**Cost.** Addresses must be changed one at a time.

**Test.** `TestANewcomerMustLookForEachReplicaWhereItIs`, `TestAnEvictedComputerThatIsGivenItsNumberAgainRestarts`.
