# After a restart and a held failure, crashed instances stayed down

**Seen.** A tester found it on real processes. A `restart` arrived with a deploy that failed under `onFailure: hold`. The old instances that were left never came back from a crash.

**Cause.** A restart renames each version, and the rollout began before the instances had the new name. Under `hold` only the generation's own version and the last good one may start, and theirs was now neither.

**Fix.** Such an instance starts under its version's new name.

**Cost.** None.

**Test.** `TestAnInstanceThatARestartNeverReachedComesBackUnderAHeldFailure`.
