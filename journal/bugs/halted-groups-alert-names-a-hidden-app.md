# The alert of a halted group named a hidden app

**Showed** to a tester of roles. `status` said "another app", and `alerts` gave the name.

**Cause.** The text was worded once, for a reader who may see everything.

**Fix.** It passes [the veil](files-show-a-hidden-users-log.md).

**Cost.** None beyond that of the veil.

**Test.** `TestNoAnswerNamesAHiddenAppOrGivesItsLog`.
