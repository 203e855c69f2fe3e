# A revert ran an expired Job again

**Found by** a tester of containers and Kubernetes.

**How it showed.** A migration completed and expired. The next release failed, and the revert ran the migration again.

**Cause.** Only the current change recorded which Jobs were done.

**Fix.** The inventory keeps the last work of each Job that expires or has a `generateName`, while its version is among the good ones.

**Cost.** None.

**Test.** `TestWhatTheWayBackNeeds`: `expired`.
