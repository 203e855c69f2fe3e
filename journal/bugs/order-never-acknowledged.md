# An order was never acknowledged

**Showed.** In a drawn seed, a rollout whose instances were all proven never ended, after its controllers had lost their disks.

**Cause.** An agent sends a slot's news only if it differs from the last. A new leader numbers its orders afresh. One had the number of the old leader's last, and changed nothing else, so its acknowledgement looked like old news.

**Fix.** A leader's greeting clears what the agent last told. For the agents of 7496711, each epoch and term also has numbers of its own. The term alone was not enough, since a new epoch after lost disks can have the same one.

**Tests.** `TestAnOrderIsAcknowledgedThoughTheLastLeadersHadItsNumber`, `TestLeadersOfTwoEpochsDoNotNumberTheirOrdersAlike`.
