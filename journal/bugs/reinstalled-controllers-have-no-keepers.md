# Controllers that were all installed again after a rotation could not be approved

**Showed** to the tester of the fix that [admits members by key](../admitted-by-key.md), from which it came. The site was cut off.

**Cause.** `init`'s agents refused the pending controllers. With no keepers those formed no group, and only a leader tells the ground of keys.

**Fix.** Such agents go by certificates, and a revoked controller's is ended even if its replacement shares it. A first fix lasted only until a member was revoked by name.

**Test.** `TestInitsAgentsKeepForNewControllers`.
