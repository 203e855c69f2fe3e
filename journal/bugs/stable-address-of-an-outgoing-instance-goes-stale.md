# An outgoing instance lost an app that its successor did not need

**Found by** a tester of clients and connectors.

**How it showed.** During a surge, the instance that still served never reached the other app after that had restarted.

**Cause.** Only the lists of the slot's new version were kept up to date.

**Fix.** During a surge, so are those of the version that it leaves.

**Cost.** None.

**Test.** `TestAnOutgoingInstanceKeepsItsAddresses`.
