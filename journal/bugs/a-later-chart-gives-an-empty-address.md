# A Kubernetes app that was deployed after its user gave it an empty address

**Found by** the author of an earlier fix, as a gap in it.

**Cause.** Only the user's deploy was checked, and only against apps that had been saved before it.

**Fix.** The Kubernetes app's deploy is checked too, against its users as its change leaves them.

**Cost.** Its first deploy waits until each such user sets the variable, even another team's.

**Tests.** `TestAnAppIsNotGivenAnEmptyAddressForAChart`.
