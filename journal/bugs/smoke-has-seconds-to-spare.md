# The real run of `smoke` had seconds to spare

**Showed** in two of three runs of `lab run smoke --speed 100` whose processes were stopped at random for up to 3 s: `meteo-3` on `site-02` "was never shown on the ground".

**Cause.** Its 20 MB arrive in the last pass that can also carry the report back within the scenario's four hours. That pass lasts 7 real seconds. In the run that was traced, the app was running half a minute of fleet time after it closed. Nothing was dropped: the plan had ended.

**Fix.** `.ci/run` plays `smoke` with its contacts repeated twice more. The run still ends as soon as everything is delivered. It also plays the scenario as it is in the simulator, which holds it to its four hours without chance.

**Cost.** None to the product.

**Left.** An agent that is stopped for over 3.9 s in a rollout counts as lost, and the last good release rightly starts elsewhere. The checker knows only the scenario's own faults, and calls that a broken promise. It did so in a run with stops of up to 4.5 s.
