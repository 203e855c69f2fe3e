# An instance was proven on another version's pods

**Found** by the third tester of the clients (find 8). A machine was frozen in mid-rollout, and another [applied the release before](kubernetes-move-turns-a-rollout-back.md). The first came back and found ready pods, so the generation was `running` while Kubernetes ran the old release.

**Cause.** Only writes looked at who holds the inventory. A check judged whatever was live.

**Fix.** Each check ends by reading the inventory. An instance whose version is no longer the one applied ends, through no fault of its release, and the next needs a permit. If another machine holds the same version, an instance ends only if that is the last good one and a deadline has passed: two that both took over at once would roll the pods for as long as no leader stopped one.

**Cost.** One more read in each check. An app with nothing to wait for is now unhealthy while the API is out of reach.

**Tests.** `TestAnInstanceThatWasOvertaken`: `other`, `same`. `fenced` in `TestAgainstARealControlPlane` expected such an instance to become healthy, and now expects it to end.

**Checked** by a second reader. `other` fails if a check ignores the inventory, and `same` if the last good version never ends.
