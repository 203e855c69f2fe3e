# A revert deleted the claim of a replica that the failed release had added

**Found by** a tester of containers and Kubernetes.

**How it showed.** A set with `whenScaled: Delete` gained a replica, which served. The revert scaled it down, and its claim went.

**Cause.** Only `whenDeleted` was guarded against.

**Fix.** Before a set goes back, or is given back, each claim outside its ordinals becomes its own owner too. Without the right to claims, the set gets `whenScaled: Retain`.

**Cost.** Such a claim stays until a purge, even through a later scale-down.

**Test.** `TestWhatTheWayBackNeeds`: `added`.
