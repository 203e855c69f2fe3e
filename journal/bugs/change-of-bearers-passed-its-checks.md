# Two unsafe changes of bearers were saved

**Found by** a tester of the operator's tools.

**How it showed.** The only bearer that worked could be removed, if a standby that had never answered stayed. A new `to` started a used budget from nothing.

**Cause.** `checkBearers` took every bearer that had not failed for a working one. It guarded a count only against a new name, though each hub keeps its own.

**Fix.** If any bearer is known to answer, one such must stay. `Way.Answered` tells that of a standby. A new hub is refused as a new name is.

**Cost.** For up to two hours after a hub's leader changes, and at a hub that runs 3.0, a change that leaves only a standby needs `--force-bearers`.

**Test.** `TestTheLastBearerThatAnswersStaysAndNoCountIsLeftAtAnotherHub`, `TestAStandbyIsKnownToWorkOnlyOnceItHasAnswered`.
