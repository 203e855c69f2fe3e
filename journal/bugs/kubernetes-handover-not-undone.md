# A handed-over object stayed broken, or was deleted by a rollback

**Showed as** two faults. Reading found that an object was given back as the failed version had applied it, so someone's working Deployment went on crashing. The tester of the clients (find 4) rolled back to a generation that the cluster had skipped, and the object was deleted.

**Cause.** No copy was kept. And the runtime knew a rollback only by a version that had been ready there.

**Fix.** The object is copied to a Secret before the app first changes it. Giving it back restores the fields that the app applied, and disowns them, so that a second handover does not drop them. A restored StatefulSet's broken pod is deleted. The permit to start says whether the generation is a rollback. That decides only what is given back: a version that never ran here still needs its upgrade hooks. The same tester suspected, rightly, that a rollback deleted what had been handed over to 7496711, which kept no list. Such an object is known by another manager's share in its label. It has no copy, so it stays as last applied.

The tester of the runtimes (find 3) broke the first restore: it overwrote a map that the app had applied empty, and brought back fields that someone had removed since. A map in which others own keys is now left to them, and a missing field returns only beside a `type` that is changed back.

The tester of the third pass (find 6) rolled back a held install, which has a number of its own and so was taken for a removal. The controller now says when a withdrawal undoes an install: `TestARollbackOfAHeldInstallIsNoRemoval`, and `held` in `TestWhatUndoingAFailureLeaves`.

The same tester (find 5) showed that [a field that a later version dropped](kubernetes-dropped-field-not-restored.md) was not restored.

**Cost.** One Secret for each such object, for as long as that lasts. A list is one field, so what others added to it meanwhile is undone. Claims, volumes and definitions are not restored, since their changes may be one-way. The permit and the inventory have a field more; a controller on 7496711 does not set it.

**Tests.** `TestWhatIsDeletedAndWhatIsSpared`: `restored`, `restored-set`, `again`, `unseen`, `inherited`. `TestWhatUndoingAFailureLeaves`: `placeholder`. `TestAnInstanceKnowsWhetherItsGenerationIsARollback`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
