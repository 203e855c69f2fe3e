# A leader's death left a generation's outcome unknown

**Seen.** With no disk lost, `history` said `unknown` of a generation that had been displaced, once in about twenty fault runs.

**Cause.** The keepers record a new generation before the log takes it, and only the log has the `superseded` outcomes. A leader that died in between left its successor to learn the generation without them.

**Fix.** When the log catches up, each generation that it passes is superseded, if it is above the value's last settled one and its floor. It costs nothing. The same gap lost the deploy that a rollback returns to, so that it met a need for what it undid. That is now taken from the waiting intent, or from the intent when it comes again.

**Tests.** `cluster/passed_test.go`.
