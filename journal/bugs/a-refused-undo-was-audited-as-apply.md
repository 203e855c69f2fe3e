# A refused `rollback --change` was audited as an `apply` of nothing

**Showed** to a tester of clients. `audit --app` and `--match rollback` missed it.

**Cause.** The description of a refused request did not read a change's undo.

**Fix.** It is a `rollback` of the first app of the change that the caller may not deploy, or else the last, with its clusters and the change's number.

**Cost.** None. It is one entry, so the change's other apps do not list it.

**Test.** `TestTheAuditLogShowsWhatARefusedTeamTried`.
