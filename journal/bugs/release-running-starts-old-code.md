# `--release running` went back to an older release

**Found by** a tester of the core, with no fault. After a held failure, or behind a required upgrade, a deploy that was meant to change a setting started the old code on migrated data, and `wait` exited 0.

**Cause.** It took the release of the newest generation that was reported running, whatever the cluster had begun since or had to run first.

**Fix.** It is refused if a generation with another release is held, is reported rolling out, or is required and not waived. The refusal names both generations, for `--release N`. An upgrade that is not required and not known to have begun is still replaced, as the command's help says.

**The fix's tester found two more.** It undid a rollback that was on its way. And it went past an upgrade whose instances still ran, since the deploy that superseded it had failed in its hook and was held. Both are refused too. The next tester added a rollback with a deploy behind it, and a revert by the crew that is under way.

**Cost.** Those refusals.

**Test.** `TestNewSettingsTakeNoReleaseThatTheClusterHasLeftOrMustLeave`.
