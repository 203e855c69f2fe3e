# A deploy that another overtook was refused as over the quota

**Found by** a tester of the core.

**How it showed.** Two deploys of one app overlapped, each a few bytes' change to 20 MB, with 35 MB free. The second was said to need 40 MB.

**Cause.** It was measured against the release before the first. With no measure for the new base, the ledger charged all of it.

**Fix.** `rebased` bounds what it adds to the new base from the two measures. If even that does not fit, the deploy is measured again before it may be refused.

**Cost.** The bound can count up to the other deploy's change too much, for as long as both releases are held.

**Test.** `TestADeployThatAnotherOvertakesIsNotChargedItsWholeRelease`.
