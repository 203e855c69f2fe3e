# A restored ground believed revoked sites and signers again

**Showed** to a tester of restores. After the manual's steps, a stolen site was sent a new secret, and a replica started an upgrade that a revoked key had signed.

**Cause.** A revocation was only in the ledger, and in the sites' memory. They gave back only the plan. A site that took a restored ground's charter also forgot the revocation at its next restart.

**Fix.** Each site stores the signed slices that told it of a revocation, and goes by them at every start. It gives them back when a restored ground asks, or sends it a share that lacks one. The ground checks its own signature, refuses secrets and the revoked signers at once, and records the revocations when the fleet has been applied.

That left the time before the sites were heard. So after a vouching that may have lost commands, the ground seals no secret and takes no signature but the root's. That lasts until every raised site has answered its question, or an admin runs `keys resume`.

**Cost.** A site stores one more slice, and sends its share once after a restore. Deploys with secrets wait for the last site, or for that command. A stolen site's reports are still believed until its revocation is back. Below level 3 nothing is suspended.

**Test.** `TestSitesKeepRevocationsAndGiveThemBackToARestoredGround`, `TestARestoredGroundTakesNoRevocationThatItNeverSigned`, `TestRevocationsThatASiteGivesBackAreInForceAgain`, `TestAGroundThatMayHaveLostARevocationSealsNoSecretUntilAnAdminSaysSo`, `TestEachSiteAnswersEachRestoredGroundsQuestionAfresh`, `TestARestoredGroundTakesOnlyTheRootsSignature`.
