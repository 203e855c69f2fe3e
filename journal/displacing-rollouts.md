# When a rollout gives way

## The problem
Generations arrive in bursts, at the start of a window. A broken one takes its whole deadline, five minutes, to fail, and its fix or rollback
is often just behind it. Waiting makes that late. But if every arrival displaces the rollout under way, a steady stream lets none finish.

## Measured
Seconds from a release being whole on the cluster to running, as mean / most, from `pairs.csv` of `lab sim` (the columns "its turn" and
"rollout"). Pairs above 3,000 s are left out: they wait for the bytes of a required generation. One run each.

| Policy | `smoke` | `day-small` | `day-small`, urgent | `chaos` |
|---|---|---|---|---|
| Always finish | 5.0 / 20 | 16.5 / 323 | 37.1 / 323 | 25.1 / 301 |
| Always give way | 2.3 / 20 | 9.9 / 24 | 10.2 / 24 | 5.3 / 36 |
| Give way, but not twice in a row | 3.4 / 20 | 11.1 / 39 | 12.2 / 39 | 6.2 / 36 |

The other two were measured by returning a constant from `yields` in `internal/cluster/succession.go`.

## Chosen
The third. It costs about a second of the mean against always giving way, and bounds starvation
(`TestStreamOfGenerationsDoesNotStarveTheApp`). Rollbacks and removals are exempt, since nobody sends a stream of them.

Two more rollouts are left to finish. One that has replaced every instance is seconds from becoming the last good release, and displacing it
would make a later failure revert two steps. A first install has nothing behind it: if its successor failed, healthy instances would be stopped.

## With more replicas
Those scenarios have one or two replicas. With up to 8 or 200, a protected rollout is long, and a window's third generation waited behind it. So protection now begins only
once the app has been unsettled for a while. Seconds of "its turn" for each pair in `lab sim`, as mean / p90, one run each:

| Displacing goes on for | `relay-full` | `status-flood` | `ack-loss` |
|---|---|---|---|
| One generation (840c5f6) | 18.7 / 70 | 15.1 / 80 | 4.4 / 13 |
| A minute | 8.2 / 11 | 7.4 / 2 | 4.1 / 11 |
| Ten minutes | 8.0 / 11 | 4.4 / 1 | 4.1 / 11 |

A minute was kept. Ten fails the test of starvation, and gives the same mean lateness: 486 s in `status-flood`, against 493 before. No p99 moved.

## What is left inside the cluster
We had guessed that much of the median lateness was the cluster's. Median seconds before that change:

| Scenario | Lateness | Its turn | Rollout |
|---|---|---|---|
| `day-small` | 190 | 0 | 12 |
| `ack-loss` | 79 | 1 | 1 |
| `relay-full` | 105 | 1 | 53 |
| `status-flood` | 197 | 0 | 124 |

A replica takes 11.2 s, of which 11.1 are its stop, its start and the spec's `minHealthy`. Every machine already fetches and lays out the release at once, so no serial step of
ours remains. Two ways to go faster were rejected unbuilt, since each changes what an existing spec means:

- Going on as soon as an instance is healthy, once the first is proven. A release that dies after five seconds on some machines would then take down five replicas, not `maxUnavailable`.
- Starting the new instance beside the old, which makes nothing unavailable. Both would have the same data directory.

An app with 200 replicas that wants less than 37 minutes should raise `maxUnavailable`.
