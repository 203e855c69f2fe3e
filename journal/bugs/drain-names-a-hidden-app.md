# A drain that could not finish named hidden apps

**Showed** to a tester of roles. Only the list in its note was cut, and not those in its problem.

**Cause.** The text was worded once, for a reader who may see everything.

**Fix.** It passes [the veil](files-show-a-hidden-users-log.md).

**Cost.** None beyond that of the veil.

**Test.** `TestNoAnswerNamesAHiddenAppOrGivesItsLog`.
