# Controllers that were all installed again after a rotation could not be approved

**Showed** to the tester of the fix that [admits members by key](../admitted-by-key.md), from which it came. The site was cut off.

**Cause.** `init`'s agents refused the pending controllers. With no keepers those formed no group, and only a leader tells the ground of keys.

**Fix.** Such agents go by certificates until a member has been revoked by name.

**Left.** After such a revocation, three new controllers must join by ticket.

**Test.** `TestInitsAgentsKeepForNewControllersAfterARotation`.
