# The crew's override gave up more than it had to

| Seed | Seen | Cause | Fix |
|---|---|---|---|
| 60046490 | An older generation started | An emptied controller that was split from two sound ones took the override | Keepers say which voters with a disk they hear. The side with fewer sends the crew on |
| 70023107 | Three wiped controllers took an older upgrade | The one machine in reach had been dropped as a keeper hours before, and counted as remembering | With no keeper in reach that has its disk, the override waits for the ground's floors |
| 70008658 | A hook ran twice | An old disk knew that the generation had begun, and not that its hook was claimed | An override bars the hook of every generation under way. If the ground has answered, and has seen more of an app than the survivors, its floor counts too |

**Cost.** An override can wait a round trip where it did not, and a hook that had not run may count as `unknown`.

## A hook still ran twice
If the old disk was from before the generation began, and the ground had yet to answer, nobody in reach knew that there was a hook to bar. The override also ended the request that would have told of it. A scheduled job repeated its last time in the same way.

**Fix.** An override now records a `Doubt` with the keepers, unless those in reach hold every record: they are a read quorum, or include every controller and those have caught up. The doubt has a fresh nonce, which each leader sends as an epoch request. No hook runs until the answer is recorded, and none up to its floors afterwards. Those floors bar no start, except for an app of which the ground has seen more than the survivors. A schedule counts from the override.

The request from before the override cannot serve. A side that is cut off asks and is answered, the other side works on for hours, and only then does it burn.

**Cost.** After such an override, generations with a hook wait a round trip, and so do jobs without a schedule. Those saved before the ground heard of it have an `unknown` hook, and by default fail and must be deployed again. A run that was due during the outage is not made up. The ground audits the request as `new-epoch`. A ground on 7496711 answers it, and shows the new reason for waiting as `unknown (9)`.

A cluster with no contact still heals, restarts after a power cut, and takes removals and releases with no hook. Carried media can take the question down and the answer up.

The checker used to excuse a hook's second run after an override that left no keeper with its disk. It no longer does.

The doubt also [ends if the keepers return](doubt-outlives-the-keepers-return.md).

## The older start
In 70008658 and 90019089 the release before also started. That now [takes the crew's explicit word](override-starts-an-older-generation.md).

**Tests.** `cluster/given_up_test.go`, `cluster/old_survivor_test.go` and `TestMediaAloneLetHooksRunAgainAfterAnOverride`.
