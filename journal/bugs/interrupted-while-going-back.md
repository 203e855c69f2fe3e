# A test interrupted an agent that was changing its program

**Showed as** `TestThisVersionMixesWithTheReleasedOneInEveryRole` finding the agent "ended by a signal: interrupt".

**Cause.** A cluster reports the removal of an upgrade at once, as the manual says, and its nodes then go back in turn. The test went on at the report, and stopped the agent between two programs, when it has no handler for signals. Its step for a cluster that has gone back could also run before the cluster had.

**Fix.** The test waits until every node of the cluster is ready in the program that it should run.
