# A purge left a StatefulSet's claims

**Showed as** a limit in the manual: the next install got the old data.

**Cause.** The set's controller makes those claims, so they were in no inventory.

**Fix.** When a version is ready, and before a set is deleted or replaced, its claims get the app's label and enter the inventory. They are those with the set's names and labels that are no older than it. An older one was made by someone else, and counts only if it is given the label.

**Cost.** The kubeconfig needs to list and patch claims, or they stay. So do the claims of a set that 7496711 removed, until they are labelled, and the log names them at the next install. That cannot be lifted: 7496711 deleted the set and the inventory, and gave the claims no mark, so they look just like those of a set that someone made by hand. A guess could delete another's data.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `claims`, `successor`, `older`.
`TestKnownBugAPurgeMissesTheClaimsOfASetThatTheReleasedVersionRemoved` shows what is left, which was found by reading.

**Such a purge was still a plain success.** It now ends by listing the claims that remain, in every namespace that the kubeconfig may read. Its outcome names those that have the app's label, and those of no app that are named as a set's are and that nothing uses. None is deleted. Nothing tells a cluster on which 7496711 ran from another, so every purge does this, and may name a claim that someone else abandoned. Tests: `TestAPurgeNamesTheClaimsThatMayBeLeft`, `TestAPurgeSaysWhatItMayHaveLeftOutside`.

**Checked** by a second reader. The first of those fails if the runtime lists nothing, and the second if the agent or the status drops the note.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
