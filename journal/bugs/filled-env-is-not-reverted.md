# A revert does not take back a filled Kubernetes `env`

**Found by** a tester of upgrades, on real processes. The app stayed down after a revert or a rollback.

**Cause.** A generation that fills in references shares its version and stamp with one that leaves them as typed. `lodestar/filled` told them apart in one direction only.

**Fix.** An object is outdated if the mark differs either way, once a later generation or a revert has asked for that version (`change.again`).

**Not chosen.** The design proposed deleting the mark. An agent of 3.1 would then apply every object again after a site went back, and a deploy of the same release would fill in nothing until some later restart. Putting the difference in the version would run the upgrade hooks at an upgrade of Lodestar.

**Test.** `TestWhatChartsDo/references`.
