# Restarts of agents made a probation take as long again

**Found by** a second reader of [an earlier fix](power-cuts-pass-three-replicas.md), which caused it. Three agents restarted in the fourth hour of a probation of four. Their instances ran on, and the release passed only after seven.

**Cause.** A release needs one instance that has lasted. The leader knew a run only by its agent's connection, so it took an adopted instance for a new one.

**Fix.** The agent names each spell of health, by its instance and the time when it began. Both outlive the agent. The leader goes on counting a spell that it knows, and leaves out the time in which it could not see it.

**Cost.** One field from agent to leader, `order.Slot.Spell`, which 3.0 skips. An agent of 3.0 names no spell, so its restart, or its upgrade, still begins the count again.

**Test.** `TestRestartsOfAgentsAddLittleToALongProbation`.
