# A Kubernetes database was reverted with its group

**Found by** a tester of containers and Kubernetes.

**How it showed.** An app with a StatefulSet and a claim went back from 16 to 15, on data that 16 had run on, when the app that needs it failed.

**Cause.** `GroupFallback` went by `stateful`, which a Kubernetes app may not set.

**Fix.** The ground marks a release that has claims with `Derived.HasClaims`, and such an app stays as it is.

**Cost.** None.

**Test.** `TestAKubernetesReleaseWithClaimsIsMarked`, `TestAGroupKeepsWhatItsMembersHaveInKubernetes`.
