# A fault of the ground was given as a refusal

**Seen.** In the fault run's `disks` profile (seeds 186308 and 308544), a sound deploy exited with 3 while two ground replicas were full. The refusal was stored under its request id, so a repeat got it too, even once the disks were free.

**Cause.** `checkRoom` made a lack of disk an `over-quota` refusal. Reading every place where the ground gives a final kind of error found five more:

| Fault | Was | Is |
|---|---|---|
| Two replicas are short of disk | `over-quota` | `unavailable` |
| A replica is down when a ledger from 7496711 first needs a newer format | `conflict` | `unavailable`. One that answers with an older version is still a `conflict` |
| The only holder of a purged app's release does not answer, at a rollback | `conflict`, stored | `unavailable`, until every replica says that it lacks the release |
| A chunk cannot be read while a release is inspected, and the reader's error does not wrap `ErrMissing` | `invalid`, stored | `unavailable` |
| A JSON body times out, as when the replica was frozen | `invalid` | `unavailable` |
| An upload's manifest cannot be read to its end | 400 | 503 |

A client now goes on to the replica that has room. So that one also holds a deploy off if both the others are short, or it would fill their reserves. It asks them only if they were short when last heard.

**Tests.** `internal/ground/passing_test.go`, `TestARollbackOfAPurgedAppIsRefusedIfItsReleaseHasGone`, `TestAReleaseIsKnownToBeGoneOnlyIfEveryReplicaSaysSo`, `TestABodyThatTimesOutMayBeSentAgain` and `TestAManifestThatCannotBeReadIsNotCalledBad`. `TestTheLastOfTheGroundsDiskIsForUrgentDeploys` expected the refusal, and now expects exit code 1.

**Cost.** A command that meets full disks tries for its 30 s before it fails, and that is not audited.
