# A Gateway API object was deleted after its operator

**Showed** to the second tester of the clients. A GatewayClass was never finalized after a removal, and the app could not be installed again.

**Cause.** Every group under `k8s.io` was taken to be built in.

**Fix.** Only those that the API server serves are. The rest are ordered, awaited and pruned as custom objects.

**Cost.** Such an object with no status now gets up to 30 s to gain one at its first install.

**Test.** `TestAnObjectOfADefinedKindGoesBeforeItsOperatorWhateverItsGroup`.
