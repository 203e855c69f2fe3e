# A standby lacked fallbacks and Files

**Showed** to a tester of sites. After a takeover, a failed probation had nothing to go back to, old code ran with new Files, and the user of removed Files never started.

**Cause.** `spares.wanted` had only each app's newest and last good release.

**Fix.** It also has the release before those, and the Files that each of them uses, as the controller does. A new controller keeps the fallback while its log catches up.

**Cost.** The standby needs as much disk for releases as the controller.

**Test.** `TestAStandbyKeepsTheFallbackAndTheFilesOfEachVersion`, `TestAStandbyThatHasTakenOverKeepsTheFallback`.
