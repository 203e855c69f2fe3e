# Behind a balancer, `replicas` called a sound replica unreachable

**Showed** to a tester of connectors. Another was frozen.

**Cause.** The balancer gave the question to the frozen one, and it was put only once.

**Fix.** It is put again while it has no answer.

**Cost.** Up to twelve requests for a silent replica.

**Test.** `TestAReplicaIsNotBlamedForABalancersTurn`.
