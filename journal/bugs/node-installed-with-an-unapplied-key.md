# A computer that is replaced during a change of keys can silence a cluster

**Found** by the tester of the operator's tools, on real processes. A cluster's `keyVersion` was raised and not yet applied. A new relay, ground replica or controller then cut it off, and `fleet apply` was refused for want of its report. The same goes for the ground's own key.

**Cause.** `init` gives every node the keys in `fleet.yaml`, which the rest do not use yet. A ground whose charter has never changed sends none, so nothing puts that right.

**What was tried.** `init` noted which keys were still in use and gave nodes those, until `fleet apply` cleared the note. The tester of that fix raised a relay's key, applied it, and then installed the relay from the same directory, as one would after a theft. It signed with the revoked key and trusted the others that were revoked, and no report got through. That takes only plain use and is worse, so the fix was undone. `init` cannot know whether its files will be installed before the change or after it. Having the ground always send its charter would put the whole plan on every link, and was not built.

**Fix.** From level 3 the ground sends a site its members whenever they differ from its own, even if the fleet has never changed: see [shares](../shares.md). A ground replica goes by the ledger's charter and not by its files. A node that is installed with the ground's own next key still refuses the present one, which is among the known issues.

**Test.** `TestANodeThatIsInstalledWithAKeyThatIsNotYetAppliedIsPutRight`.

**Why the ground's key stays open.** The node could trust the key before its installed one until it has seen the newer sign. But a node that is installed after a theft would then obey the thief, and its files look the same in both cases. It needs a statement of which key is in force that is signed by neither. `TestKnownBugANodeIsInstalledWithAKeyThatItCannotBeToldIsEarly` shows it.
