# Controllers that were all installed again after a rotation were cut off for ten minutes

**Showed** to the tester of the fix that [admits members by key](../admitted-by-key.md), from which it came. The site was cut off until it had waited out its silent keepers, which took 10 to 13 minutes. Release 4.0 took about 10 s.

**Cause.** `init`'s agents refused the pending controllers. With no keepers those formed no group, and only a leader tells the ground of keys.

**Fix.** Such agents go by certificates, and a revoked controller's is ended even if its replacement shares it. A first fix lasted only until a member was revoked by name.

**Test.** `TestInitsAgentsKeepForNewControllers`.
