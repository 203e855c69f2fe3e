# A mistyped Job or hook, or a claim that could not grow, was refused only after the migration

**Showed** to a tester of the clients, with no fault. A mistyped delete hook left the app's removal stuck.

**Cause.** The dry run left out hooks that were there already or were not due. A Job's change begins with a deletion, which tried nothing. A refused size was taken for something that might pass.

**Fix.** Each such manifest is tried by itself, and a Job or Pod also as a creation. A refused size is final unless the release has a StorageClass.

**Cost.** One more dry run for each hook and Job.

**Test.** `TestWhatAnEarlierVersionHasLeft/typos`.

**Its tester** showed that a first fix, which tried a Job under another name, refused one whose pods have the label `job-name`. `TestWhatAnEarlierVersionHasLeft/labelled` shows that.
