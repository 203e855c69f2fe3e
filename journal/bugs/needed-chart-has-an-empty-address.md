# An app started with an empty address for a Kubernetes app that it needs

**Showed** to a tester of the clients, with no fault.

**Cause.** A Kubernetes app has no address that Lodestar knows, and an unset variable is filled in as nothing.

**Fix.** The ground refuses a deploy that refers to the variable and does not set it. If the Kubernetes app is deployed later, or in the same change, the deploy only warns.

**Cost.** Such an app must set the variable in `env`.

**Test.** `TestAnAppIsNotGivenAnEmptyAddressForAChart`.
