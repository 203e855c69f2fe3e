# An absent site's release was sent down another's link

**Showed** to a tester of the operator's tools. Both called through one balancer.

**Cause.** Any caller from the address that was last proved was served.

**Fix.** Not one that names itself as another peer. That claim proves nothing, but can only withhold.

**Cost.** STCP has no such name.

**Test.** `TestEachOfManySitesBehindOneAddressKeepsItsSessionAndGetsNoOthersBundles`.
