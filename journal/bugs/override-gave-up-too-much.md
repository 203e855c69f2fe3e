# The crew's override gave up more than it had to

| Seed | Seen | Cause | Fix |
|---|---|---|---|
| 60046490 | An older generation started | An emptied controller that was split from two sound ones took the override | Keepers say which voters with a disk they hear. The side with fewer sends the crew on |
| 70023107 | Three wiped controllers took an older upgrade | The one machine in reach had been dropped as a keeper hours before, and counted as remembering | With no keeper in reach that has its disk, the override waits for the ground's floors |
| 70008658 | A hook ran twice | An old disk knew that the generation had begun, and not that its hook was claimed | An override bars the hook of every generation under way. If the ground has answered, and has seen more of an app than the survivors, its floor counts too |

**Cost.** An override can wait a round trip where it did not, and a hook that had not run may count as `unknown`.

**What remains.** In 70008658 the release before also started, since the only survivors were an empty disk, an old one and a machine that had been frozen throughout. An old disk looks like any restart, so only waiting for the ground at every override would prevent that, and an override is for when the crew cannot wait. It is the limit that `promises.md` states. The seed still fails, and the checker is left strict.

Its hook also still runs twice, if the old disk is from before the generation began and the ground has yet to answer. That part could be lifted: keep the request open after the override, and let hooks wait for its floors. It needs the keepers to record that an answer is owed, and was not tried. `TestOverrideWithOnlyAnOldDiskRunsNoHookAgain` is expected to fail.

**Tests.** `cluster/given_up_test.go`.
