# Claims named hidden clusters

**Showed** to a tester of roles, in `GET /v1/claims`.

**Cause.** A claim's clusters were cut, and its targets were not.

**Fix.** Both are cut.

**Cost.** None.

**Test.** `TestAFileAndItsClaimNameNoHiddenCluster`.
