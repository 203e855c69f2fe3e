# A claimed hook started under the crew's hold

**Found by** a tester of the controller's fixes, as a lead, and then shown by a test. A hook, or a job's one run, had been claimed and had yet to start: its machine was slow, or an app that it needs had fallen sick. The crew set a hold, and it started all the same.

**Cause.** Only the claim looked at the hold. A scheduled run was already called off in that state, and a hook was not.

**Fix.** Both are called off, and claimed again after the hold. One that has started runs to its end.

The test showed a second fault. A machine that declines is chosen last for ten minutes, so after a short hold a scheduled run left its data for another machine. Declining for a hold no longer counts against a machine. A tester of the fix found that it still did if the hold ended before the answer came, so the leader now remembers which claim it called off.

**Cost.** One more claim after such a hold. No format or message is new.

**Tests.** `cluster/hook_hold_test.go`.
