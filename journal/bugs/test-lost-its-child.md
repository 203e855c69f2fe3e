# A test's child was reaped before the test could wait for it

**Showed** in a run of CI, as "waitid: no child processes".

**Cause.** Two tests ran git by `os/exec`, in a process whose `family` reaps every child.

**Fix.** They start it through that family.

**Cost.** None.

**Test.** `TestASetThatOnlyItsPathNamedTakesOnItsRemote`.
