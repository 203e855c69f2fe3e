# The migration of an undone commit ran

**Found by** a tester of the core, on real processes and with no fault. A commit and its undo waited out a freeze, and the migration then ran under the old code.

**Cause.** A group counted a member as ready although a rollback that waited behind it had taken it back.

**Fix.** The group asks the same question as the app itself, `TakenBack`.

**Cost.** None.

**Tests.** `TestAMemberThatWasTakenBackLetsNoPartnerBegin`.
