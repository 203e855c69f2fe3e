# A mend left its group on a later wave, so nothing reverted there

**Found by** a tester of the clients, on real processes and with no fault.

**Cause.** A partner that the mend sent again to the canary counted as replaced on every cluster. `wait --change` left it out likewise.

**Fix.** Both ask about each cluster. And the partner is sent again wherever it waits for the mended app's wave, so that an undo of the mend takes both back there too.

**Cost.** None.

**Tests.** `TestAMendKeepsItsPlaceOnAWaveThatItsPartnerHasOpened`, `TestARevertedAppIsSentAgainWhereItWaitsForItsPartnersWave`.
