# Piled deploys missed a contact that was added

**Found** by a review, in reading, and reproduced on a simulated ground.

**Cause.** The patches for a cluster that is far off are made a week before its return. That date was worked out when the ledger took a new plan, before the node had it, and was next looked at up to six hours later.

**Fix.** When the node takes up a charter, each pair that is high enough to be deferred has its demand made again.

**Cost.** One more pass over those pairs for each change of plan or fleet. It was not measured.

**Test.** `TestAContactThatIsAddedBringsWhatWasPiledUpForALaterOne`.
