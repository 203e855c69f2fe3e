# A computer that was replaced during a change of keys silenced a cluster

**Found** by the fourth tester of the operator's work (find 4), on real processes. A cluster's `keyVersion` was raised and not yet applied. A new relay, ground replica or controller then cut it off, and `fleet apply` was refused for want of its report.

**Cause.** `init` gave every node the keys in `fleet.yaml`, which the rest did not use yet. A ground whose charter has never changed sends none, so nothing put that right.

**Fix.** `init` notes in its directory which key of a relay or a cluster is still in use, and gives nodes that one. `fleet apply` clears the note. Having the ground always send its charter would put the whole plan on every link.

The ground's own key is left out, since a new node must not trust one that may be stolen. A node that is installed between the first and the last step of that change is still at odds with the rest until the last, which waits for no report. With a real relay, a deploy waited, and ran after `fleet apply`. `TestKnownBugANodeIsInstalledWithAGroundKeyThatIsNotYetApplied` shows it.

**Cost.** One more field in the directory's `charter`, which `fleet apply` writes after a change of keys. If a copy of the directory was applied, or a node's files were written before the apply, a new node goes by the old key until the charter reaches it, as a running one does. Applying the original clears its note.

**Tests.** `TestANodeIsInstalledWithTheKeysThatAreInUse`, `TestInitGivesNodesAClustersNewKeyOnceItIsApplied`.
