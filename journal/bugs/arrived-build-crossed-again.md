# A build that had arrived crossed again at its deploy

**Showed** to the tester of releases on their way, if a fix, a return or an older build was deployed first. The forecast said that all had arrived, and 2.3 to 3.1 MB were sent.

**Cause.** The patch started from the release before the running one. The ledger knows nothing of what is sent ahead, so the build's own intent let that go, and the planner took it for gone.

**Fix.** A cluster keeps the release before its latest until another begins. So the planner counts on that base if no other release can begin first, and the shipment then keeps it. The three cases now send 1.0 to 1.4 kB.

**Cost.** If the base is gone all the same, the next report says so, and the usual patch goes a round trip later. Naming it in the intent would be surer, but would put what only the planner knows into the ledger and its quota.

**Test.** `TestABuildThatHasLeftServesItsDeployFromTheReleaseBefore`.
