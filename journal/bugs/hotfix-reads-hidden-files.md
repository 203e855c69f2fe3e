# A hotfix let a team's code read Files that the team may not view

**Showed** to a tester of roles, with no fault.

**Cause.** That of [the dump](hotfix-loads-a-hidden-dump.md), with `uses`.

**Fix.** The same. `Caller.CheckReads` is the one check of both keys.

**Cost.** As there.

**Test.** `TestNoWayRoundGivesCodeTheFilesOfAHiddenApp`.
