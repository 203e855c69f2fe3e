# A restored ground believed revoked sites and signers again

**Showed** to a tester of restores. After the manual's steps, a stolen site was sent a new secret, and a replica started an upgrade that a revoked key had signed.

**Cause.** A revocation was only in the ledger, and in the sites' memory. They gave back only the plan. A site that took a restored ground's charter also forgot the revocation at its next restart.

**Fix.** Each site stores the signed slices that told it of a revocation, and goes by them at every start. It gives them back when a restored ground asks, or sends it a share that lacks one. The ground checks its own signature, refuses secrets and the revoked signers at once, and records the revocations when the fleet has been applied.

**Cost.** A site stores one more slice. A site on 3.0 gives nothing back, and nor does one that has not been heard yet, so the manual's steps now repeat revocations too.

**Test.** `TestSitesKeepRevocationsAndGiveThemBackToARestoredGround`, `TestARestoredGroundTakesNoRevocationThatItNeverSigned`, `TestRevocationsThatASiteGivesBackAreInForceAgain`.
