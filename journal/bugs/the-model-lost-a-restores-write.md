# The simulator lost a restore's write with its agent

**Showed** in seed 2101019, as a replica that started empty. Its agent was killed a second into the restore, on a slow disk.

**Cause.** The model queued the command's write in the agent's process. A real command writes by itself.

**Fix.** A restore that is adopted makes that write again, if it had not been synced. The checker is unchanged.

**Cost.** None.

**Test.** `lodestar lab sim --draw 1 --seed 2101019`.
