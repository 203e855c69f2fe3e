# A group reverted to a pair that no commit had

**Found by** a tester of histories of commands, on real processes, and then by the search.

**It showed** while one app of a commit was on probation. If another commit, an undoing or the loss of all disks came then, a failure reverted only some of the group. One such history was the manual's own example.

**Cause.** Each app kept its own fallback. An app with no probation became good though its partner had not. An undoing had a group only if its target had not begun.

**Fix.** Every member of a group that has not passed inherits the fallback, and status names that, so the ground gives it back after a loss. A repeat on probation stays in its group. An undoing onto a commit that is not known to have passed is a group, marked `Retries`. Only the failure of another member's return counts against it.

The tester of this fix found that it took a member back under a partner that stays, such as a stateful one. So the fallback is inherited only if `allMayRevert`.

**Cost.** A member keeps its earlier release while it has a group. An undoing that fails now takes the whole group back to the last commit that passed, which may be the undone one.

**Tests.** The search's family `pairs`, and `TestHistoriesThatOnceWentBackWrongly`.
