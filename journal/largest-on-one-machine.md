# `deep-ops` and `status-flood` on part of one machine

Both were played on real processes at a393c0f, at speed 100, on 4 of 32 cores that other work also used. Process ids (4,000) and disk (8 GB) set their size. In each, all three controllers of one cluster were cut off from
everything. Each record was judged by `lab run` and by the workloads' own scorer, which is not in this repository.

| | Clusters, relays, machines | Ops, pairs, faults | Cut down by | The partition |
|---|---|---|---|---|
| `deep-ops` | 5, 11, 194 | 323, 619, 30 | Apps up to 250 MB, with at most 3 replicas; sizes and rates divided by 20 | `ship-03`, 3 hours |
| `status-flood` | 2, 3, 160 | 240, 258, 117 | The same, with 2 replicas, and `agent` on every machine | `site-07`, 6 hours |

Minutes past the floor:

| Run | Load average | Median | Mean | p99 | Status p99 | Findings of `lab` | Of the scorer |
|---|---|--:|--:|--:|--:|--:|--:|
| `status-flood` | 18 to 182 | 4.6 | 7.2 | 26.6 | 0.2 | 0 | **7** |
| The same, simulated | | 4.2 | 5.8 | 21.1 | 0.1 | 0 | **14** |
| `deep-ops` | 31 to 930 | 107.1 | 196.7 | 724.4 | 329.1 | **7** | **7** |
| Played once more, to test the cause | 26 to 205 | 11.6 | 134.5 | 722.7 | 2.0 | 0 | 0 |
| The same, simulated | | 7.0 | 116.4 | 719.0 | 327.6 | 0 | 0 |

Every finding is of one kind: an app was left with too few replicas for too long. Nothing was lost, repeated or out of order, and every pair was delivered.

**`status-flood`.** Ten machines were killed while their controllers were cut off. Their instances stayed down until the partition healed, and started 92 to 110 s after that. A machine that has restarted needs a permit, since
it cannot know what has superseded its release. `lab` allows that wait. The scorer does not, since its format has no faults that overlap within one group of controllers. It is a real loss of availability, and was not changed.

**`deep-ops`.** All seven came while other work held the load average above 700. Saves then took up to 88 wall seconds, 16 nodes logged that their disk took no writes, and one replica took over 20 wall seconds
from its stop to its next start, which counts as 35 minutes. Each rollout then finished by itself. The second play and the simulator had none, which fits starvation as the cause but does not prove it.

The status p99 of 2 and of 328 minutes are the same scenario. It turns on whether the window of twelve pairs of one app [closes in mid-rollout](whole-fleet.md#why-status-is-later-than-simulated).
