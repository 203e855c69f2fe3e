# A deploy with room for no replica was given an eta

**Showed** in the known issues of 3.0.

**Cause.** Only the warning compared a deploy with what other apps reserve.

**Fix.** The forecast asks the same function, and gives no time while there is no room.

**Cost.** One pass over the cluster's apps for each waiting deploy that reserves something.

**Test.** `TestADeployWithRoomForNoReplicaIsGivenNoTime`.
