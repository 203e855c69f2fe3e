# A manifest had no effect, and the generation was running

**Found** by the fourth tester of the clients, as three leads.
- A Pod that runs once got a new image. The server takes that change, and runs nothing.
- One object was listed with and without its default namespace, which only the cluster knows. The second apply dropped the fields of the first.
- Manifests in a hidden folder were skipped in silence.

**Fix.** Such a Pod carries a digest of its images, and is replaced when that changes. A new version with two different manifests for one object fails. `deploy` names a hidden manifest.

**Cost.** A Pod that was handed over, or is from 7496711, has no digest until it is first applied. A version that already runs with such twins goes on, and a later one must mend them.

**Tests.** `TestAManifestThatWouldHaveNoEffect`, `TestAHiddenManifestIsNamed`.
