# A revert's port was not kept on a machine that its upgrade had left

**Showed** to a tester of the fixes to sites. Another app took the fixed port there, so the revert had no machine.

**Cause.** Room was kept on such a machine, and a port only where the app still had an instance.

**Fix.** One rule, `keepsRoom`, decides both.

**Cost.** An app that wants that port waits until the upgrade has passed.

**Test.** `TestARevertKeepsItsPortOnAMachineThatTheUpgradeLeft`.
