# A manifest had no effect, and the generation was running

**Found** by the fourth tester of the clients, as three leads.
- A Pod that runs once got a new image. The server takes that change, and runs nothing.
- One object was listed with and without its default namespace, which only the cluster knows. The second apply dropped the fields of the first.
- Manifests in a hidden folder were skipped in silence.

**Fix.** Such a Pod carries a digest of its images, and is replaced when that changes. `deploy` names a hidden manifest.

**Cost.** A Pod that was handed over, or is from 7496711, has no digest until it is first applied.

**Still open.** Of two manifests for one object, the second wins, as with kubectl. A refusal was tried and undone: the tester of this fix (find 2) showed that it took down an app that 7496711 ran so, since that left no record of its good versions.

**Tests.** `TestAManifestThatWouldHaveNoEffect`, `TestAHiddenManifestIsNamed`. `TestKnownBugsOfAKubernetesRollout`: `twins`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
