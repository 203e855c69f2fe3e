# An undo or a cancellation removed an app whose removal was only waiting

**Found by** a tester of the core, on real processes and with no fault. The app went at once, under its user.

**Cause.** An undo took any removal before a deploy to mean a first install. A cancellation took a prune to be in effect as soon as it was saved.

**Fix.** Both ask whether the removal had taken effect. A prune that waits for users has not, until a report says so.

**Cost.** If that prune did run, unreported, the earlier release returns where the app should go. The next `--prune` removes it.

**Tests.** `TestGoingBackRemovesNoAppWhoseRemovalStillWaited`.
