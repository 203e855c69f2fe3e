# Undoing a canary's setting took later sites back to older code

**Found by** a tester of the fixes to commits, with no fault. The setting's commit had taken along the sites that waited for the release.

**Cause.** On those sites the release's own generation had never begun, so the undo passed over it.

**Fix.** An undo returns to the deploy whose release it carried, once the wave has opened, unless that deploy failed on a canary.

**Cost.** None.

**Test.** `TestUndoingACanarysSettingKeepsTheReleaseThatItTookAlong`.
