# A machine that freezes after its permit starts an older instance

**Found by** drawn seeds. **Still open.**

**Why it stays.** The machine can freeze after its last check, whatever that is, so only the controller could keep the order. It has given a permit, and the machine is silent. In one history the machine has burnt, and the next generation must begin without it. In the other it is frozen before the fork, and the next generation must wait for it. The controller hears the same in both. A wait would stop every rollout, and every revert, in which a machine dies while it starts a release, until a person has retired that machine. That breaks the promise that a cluster acts by itself.

The late instance is stopped once its machine is heard.

**Test.** `TestKnownBugAMachineThatFreezesAfterItsPermitStartsNothingOlder`.
