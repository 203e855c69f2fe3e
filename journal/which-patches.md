# Which patches a cluster is sent

**Problem.** Versions pile up while a cluster is out of contact. One patch for each version is shared by all clusters, and lets early
versions run early. One merged patch is smaller when changes overlap. The ground must choose without asking what the cluster has built.

Built patches form a graph over releases, and a shipment is the cheapest path in it. A patch costs the bytes that the cluster lacks, plus
those that no relay has yet. Only the graph is replicated; a new leader finds the same paths.

Simulated mean lateness in minutes, over 13 seeds of each:

| Rule | `day-small` | `ack-loss` |
|---|---|---|
| **Merge at a 5% saving; go by a superseded release if it is more urgent and at most half as far** | **30.2** | **42.6** |
| Never merge | 40.9 | 45.3 |
| Merge at 10%; at 20% | 31.9; 34.1 | 41.7; 42.2 |
| Never go by a superseded release | 30.2 | 48.4 |
| Also go by any that is a tenth as far; a quarter | 32.2; 37.5 | 44.1; 44.3 |
| Count bytes that are at a relay at 30% | 31.5 | 42.6 |

We also merged over steps that relays already held, whenever a trial booking said that the merged patch would arrive as soon. One trace
showed 28 MB crossing a last hop for a 12 MB app, so it looked a sure gain. On four seeds the means rose from 30.8 to 32.8 and from 40.2
to 44.9. We did not trace why, and dropped it. None of these variants was committed.

Three more, after [yielding](yielding.md), on 49 draws of each. The unchanged code gives 23.9 and 31.0 (23.7 and 30.9 for the first row).

| Rule | `day-small` | `ack-loss` |
|---|---|---|
| Also merge over sent steps, from a base that is sure to stay | 24.0 | 31.6 |
| Divide a patch's trunk bytes among the clusters of the region that could use it | 24.2 | 31.1 |
| Go by an urgent release that is up to nine tenths as far | 25.0 | 30.7 |

Each came from a trace in which it would have saved hours: in one, two merged patches of 430 MB from neighbouring bases crossed the same trunk.

## Mistakes
- While a patch was being built, the path fell back to the plain chain for a moment. That forgot what had been sent, and the next choice threw it away. Small releases were 455 minutes late. The planner now plans to the newest release that is ready, and costs every patch by what relays hold.
- A patch from a passing step of the shipped path was forbidden, since the cluster may have deleted that step. A rollback to a release that a merge had skipped then had no path, and nothing was ever sent (drawn seed 1907). It is now only a high cost, and no path at all orders a fresh install.
- That high cost was waived for any release in the latest report. But a report made in mid-chain lists a step that is deleted a minute later. In 2 of 50 fresh draws a cluster got a patch that it could not apply, and in one six pairs were 685 minutes late. A release that a shipment has led through now stays suspect.
- The cluster took a required release in the middle of a chain for a passing step, and deleted it (seeds 3482 and 3723). A shipment now marks its goals.
- A waiting first install was built whole again for each new version. 21 deploys of a 10 MB app kept 203 MB of patches on each replica, and a larger trial filled the disk. A merge is now ordered only if the steps besides the largest are worth 5%.
