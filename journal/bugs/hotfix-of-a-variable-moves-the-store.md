# A hotfix started old code on an empty store whose path was made of a variable

**Found** by the tester of [the last fix](hotfix-of-code-starts-on-an-empty-store.md).

**Showed.** With `STORE: $(LODESTAR_DATA)/$(MAJOR)`, a hotfix that raised `MAJOR` was accepted. The old code wrote to the new, empty directory, and the new code then lacked the earlier rows. The same happened when the store was a file, and moved from `17/rows.log` to `18/rows.log`.

**Cause.** `spec.CheckStores` compared the settings as typed, and only up to their first reference. And it took every `.log` file for one that nobody reads.

**Fix.** References are filled in first, as an instance gets them. A `.log` file may not move to another directory under the same name.

**Cost.** Beside new code, a hotfix that moves a plain log within the data is refused too. A store that is a `.log` file and gets another name is still not seen, nor is a path that the app or its shell puts together. The fix had no tester.

**Test.** Seven rows of `TestAHotfixMayNotSendTheOldImageToAnotherStore`.
