# An object that could not be read stopped the deadline, and blocked the revert

**Found** by the tester of the Kubernetes fixes (finds 3 and 4), with a release that broke its own conversion webhook. If that hung, the generation never failed; [the fix for outages](outage-fails-a-release.md) had brought that in. If it failed, the revert never reached the operator that would mend it.

**Cause.** Any request with no answer was taken for an outage of the API server. And a rollout waited without end to read every object before it applied any.

**Fix.** A request that runs out of time is an outage only if the inventory cannot be read either, in 5 s of its own. At first a prompt refusal was judged so too, and the next tester (find 3) failed a sound release with a server that refused a third of all requests. The same tester showed that a hang took 15 s to notice, so the inventory is now read beside a slow check. A custom object of the inventory that cannot be read is left for its turn, which comes after the workloads. A rollback waits for any other for a third of the deadline.

**Cost.** A hang of only some requests counts against the deadline, as do the first 6 s of any. One more read of the inventory for each custom object.

**Test.** `TestAnObjectThatCannotBeRead`.

**Checked** by a second reader. `slow` fails if a prompt refusal is held against the release. Nothing failed without the read beside a slow check; `TestAServerThatHangsIsWaitedForOnce` now does.
