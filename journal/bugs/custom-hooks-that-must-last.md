# A handover, a revert or an upgrade of Lodestar lost a custom hook that the app needed

**Found** by testers (`presumed` 1 and 4, and K6).

**Showed.** A failed handover deleted a SealedSecret, and with it the Secret of Helm's workload. An upgrade that failed between deleting such a hook and making the next left the good release without one. The first deploy under 4.0 deleted a database that 3.1 had kept.

**Cause.** `clearForHook` asked nothing about where the object came from, and noted nothing.

**Fix.** One that was handed over is applied in place, or the deploy is refused before its first write. The inventory lists what was `cleared`, and any later version makes it again. Hooks are now marked `lodestar/disposable` when made. An unmarked one that may be needed is deleted only by a policy that the chart states.

**Cost.** 4.0 left no mark either. So a chart with a custom hook that has no policy, and that an install makes or that is a snapshot, fails one deploy until it states a policy or `keep`.

**Tests.** `TestAFailedHandoverGivesBackACustomHook`, `TestGoingBackRestoresOnlyTheCustomHooksThatTheAppNeeds` and `TestAHookThatAnEarlierReleaseKeptIsDeletedOnlyByAStatedPolicy`.
