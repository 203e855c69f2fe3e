# `apply` did not send an image's build for a cluster's new processor

**Found by** a tester of connectors, with no fault. The app failed on the new machine, and `apply` said `unchanged`.

**Cause.** An image was compared by its index's digest, whichever builds had been pulled.

**Fix.** `Step.Built` has the processors that the cluster had then. If it has gained one, `apply` compares the release itself.

**Cost.** `apply` reads the image each time while the registry has no such build.

**Test.** `TestAClusterThatGainsAProcessorNeedsItsImageDerivedAgain`.
