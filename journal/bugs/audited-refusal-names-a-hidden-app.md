# The audit log named a hidden app in another's refusal

**Showed** to a tester of roles. The reason was worded for the admin who was refused, and read by a viewer of one app.

**Cause.** The text was worded once, for a reader who may see everything.

**Fix.** It passes [the veil](files-show-a-hidden-users-log.md).

**Cost.** None beyond that of the veil.

**Test.** `TestNoAnswerNamesAHiddenAppOrGivesItsLog`.
