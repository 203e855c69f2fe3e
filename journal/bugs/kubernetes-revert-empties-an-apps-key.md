# A revert emptied a key that the app had filled

**Showed** to a tester of the fixes. It came from the fix that undoes what a failed hook changed.

**Cause.** A Secret's filled key was spared only in a release with Jobs.

**Fix.** It is spared in any release.

**Cost.** A restart no longer empties such a key.

**Test.** `TestWhatJobsAndAppsHaveWritten`.
