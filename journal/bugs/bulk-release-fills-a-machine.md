# An urgent rollback waited ten minutes behind another app's archive

**Found** by a tester of large releases, with `heavy/urgent-rollback-passes-an-archive-that-fills-a-machine`. A bulk release of 200 MB went to a machine of 150 MB. The disk was then full for every app, and another app's rollback was stuck on "no space left on device".

**Cause.** Room was taken first and judged afterwards. The agent followed the draft and fetched until no byte was free, and a lease kept those chunks for ten minutes. At the first `ENOSPC` it gave up every app's earlier release, whatever the priority, and filled that room too.

**Fix.**
- `ondisk.Admission` is asked before a page of a draft, a fetch, a tree and an image's new layer. A fetch asks for twice what it lacks, since its tree follows. What has been allowed counts against the next.
- Work that is not urgent leaves a reserve. Inside the reserve it may take half of what is left, or no small fix could reach a nearly full disk.
- A refused fetch frees what it had followed, at once.
- Any release may have the spare trees, and its own app's release before the good one. Only urgent work takes other apps', and those that are fetched and not running. An order now says that its app is going back, since a machine knew of urgency only through a patch.
- A release that was called off during its fetch stayed until some list next changed. It now goes as that fetch ends.

**Cost.** A routine deploy no longer gets in by taking another app's way back: it waits, and says so. A disk that compresses, or files with many short holes, may be refused a release that would have fitted. An image's layers that stay compressed, or lie on a similar one, are judged too low, and can still fill a disk for a moment. A bulk release that is already running gives nothing up.

**Tests.** `TestAMachineTakesNoRoomForAReleaseThatDoesNotFit`, `TestAMachineKeepsNothingOfADraftWhoseReleaseDoesNotFit`, `TestOnlyUrgentWorkTakesTheRoomOfOtherApps`, `TestARollbackTakesTheRoomOfAnotherAppsEarlierRelease` and `TestAReleaseThatIsCalledOffDuringItsFetchIsNotKept`. On real processes, a rollback that needed the room of a fetched bulk release ran after 2.5 s.
