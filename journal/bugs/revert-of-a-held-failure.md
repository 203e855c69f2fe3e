# The crew's revert of a held failure did nothing

**Seen.** A tester found it in plain use on real processes. Under `onFailure: hold`, `site revert` succeeded, the broken release stayed, and the crew's reason vanished.

**Cause.** To the keepers, a failure that is held and one that is being reverted were the same verdict. So nothing was recorded, and the record was at once brought back to `held`. The ground also ignored an outcome whose state had not changed.

**Fix.** A reverted verdict outranks a held one, and so does the outcome that ends the revert. The ground takes that outcome's note, which has the crew's reason and the first cause.

**Cost.** One field in the keepers' value. A ground that has not been raised keeps the first note.

**Tests.** `TestCrewRevertsAHeldFailure`, `TestTheCrewsRevertOfAHeldFailureReachesItsOutcome`.
