# Without the right to claims, a removal hung, and `--abandon` deleted claims

**Found by** a tester of clients and connectors.

**How it showed.** A set with `whenDeleted: Delete` had been scaled down, and the claims with no pod went with it.

**Cause.** The fix for kept claims trusted the set's controller, which detaches only its pods' claims.

**Fix.** `orphanClaims` scales the set to zero, and deletes it without what it owns.

**Cost.** Its ControllerRevisions stay.

**Test.** `TestAnAccountWithFewRights`: `unseen`.
