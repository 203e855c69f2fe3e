# A site that listened for over eight peers cut their sessions without end

**Showed** to a tester of the operator's tools.

**Cause.** A listener kept eight connections, however many peers it had.

**Fix.** It keeps two for each peer, and six more.

**Cost.** Memory for those.

**Test.** `TestEachOfManySitesBehindOneAddressKeepsItsSessionAndGetsNoOthersBundles`.
