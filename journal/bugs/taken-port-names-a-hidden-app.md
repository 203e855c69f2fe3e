# The note of a taken port named a hidden app

**Showed** to a tester of roles. A team was told that its port had been given to an app that it may not see.

**Cause.** The text was worded once, for a reader who may see everything.

**Fix.** It passes [the veil](files-show-a-hidden-users-log.md).

**Cost.** None beyond that of the veil.

**Test.** `TestNoAnswerNamesAHiddenAppOrGivesItsLog`.
