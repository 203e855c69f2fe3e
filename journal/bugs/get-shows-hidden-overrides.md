# `get` showed the settings of hidden clusters

**Showed** to a tester of roles, with no fault. A viewer of one cluster read the names and the `env` of the others.

**Cause.** `fileOf` copied every override.

**Fix.** A viewer of some clusters gets the overrides that apply to those, under only their names.

**Cost.** Its file is no longer the whole file, and is right only for its own clusters.

**Test.** `TestAFileAndItsClaimNameNoHiddenCluster`.
