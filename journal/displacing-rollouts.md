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
