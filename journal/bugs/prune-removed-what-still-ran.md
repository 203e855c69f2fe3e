# `apply --prune` removed an app that the running release of another needed

**Found by** a tester of gates, with no fault. The commit dropped the need too, but its new release failed on the canary.

**Cause.** Only each user's newest generation was looked at.

**Fix.** The removal names the former users. The cluster holds it while one runs, or may fall back to, a release that needs the app.

**Cost.** A cluster that runs 3.0 holds it only until the user's new generation has run.

**Test.** `TestAPruningWaitsForThoseThatNeededTheAppAndStay`, `TestAPrunedAppStaysWhileItsUserMayGoBackToNeedingIt`.
