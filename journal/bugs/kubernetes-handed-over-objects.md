# Objects that a Kubernetes app did not make

**Showed as** `failed-install-spares-handed-over-objects`, `revert-spares-a-handed-over-custom-object` and `shared-namespace-keeps-its-labels`. Earlier work made those pass. Reading found more of the kind.

**Cause.** The inventory forgot a handover as soon as the version was ready, which is before it is proven, so a late failure or a rollback pruned the object. A handed-over claim was forgotten even by a revert, and purged later. A version could replace a handed-over object, or clear it as a hook, and then fail. An object that came from another app lost that app's fields, since both apply as `lodestar`. A machine that had been overtaken went on pruning by the list that it had read.

**Fix.** The inventory keeps what was handed over. Nothing deletes it until a generation has ended with its version ready, and a rollback or a failed install never does. When the owner's label is no longer the applier's, the earlier fields go to another manager. The inventory's version is checked before each deletion, its own included.

**Cost.** An immutable field cannot change in the generation of the handover. One more read for each deletion.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `given`, `unfit`, `heir`, `overtaken`.
