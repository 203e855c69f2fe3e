# The real run of `smoke` had about a second to spare

**Showed** in two of three runs of `lab run smoke --speed 100` whose processes were stopped at random for up to 3 s: `meteo-3` on `site-02` "was never shown on the ground". No run without such stops has failed.

**Cause.** Its 20 MB fill most of the last pass that can also carry the report back before the plan ends. That pass closes at 11,567 s. The simulator, in which computing takes no time, reports at 11,366 s, so two real seconds were all that there was. Nothing is dropped: there is no later contact.

**Fix.** `.ci/run` plays the same scenario, with the same bound and checker, at speed 40.

| Speed | Reported, on a busy machine | Real seconds to spare | Runs that passed with the stops |
|---|---|---|---|
| 100 | 11,487 s | 0.8 | 1 of 3 |
| 40 | 11,389 s | 4.4 | 2 of 3 |

With the plan's contacts repeated twice more, three of three passed at speed 100. That lifts the run's bound, so it was not kept.

**Left.** Stalls that add up to over four seconds in that pass still fail the run. So can an agent that is stopped for over 3.9 s in a rollout: it counts as lost, and the last good release rightly starts elsewhere, but the checker knows only the scenario's own faults.

**Cost.** The step takes about five minutes, where it took two.
