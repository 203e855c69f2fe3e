# A coder's panic lost its type

**Showed as** `TestAMistakeInAJobIsAnErrorAfterTheResultsBeforeIt` failing every time.

**Cause.** Once `offheap.Guard` caught every panic, it turned a `runtime.Error` into text.

**Fix.** It wraps the error.
