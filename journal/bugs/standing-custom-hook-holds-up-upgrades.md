# A virtual machine that an install made held up every upgrade, and the removal

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** A `post-install` object had a lasting pod that is never restarted. Each later hook waited for it until the deadline. It worked under 4.0.

**Cause.** `kube.Ends` takes such a pod for work, and `awaitHooks` had begun to wait for custom hooks of any earlier event.

**Fix.** `isStanding` takes what only a past install made for a part of the app. So does `workOf` with one that says `Ready`.

**Cost.** An import that only an install makes is not waited for by a later deploy or removal, as in 4.0. One with no `Ready` condition still holds up the install's own later hooks, unless it is kept or has `lodestar/wait: "false"`.

**Tests.** `TestWhatAnInstallLeftRunningHoldsUpNoUpgradeOrRemoval`.
