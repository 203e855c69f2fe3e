# The real run of `smoke` has about a second to spare

**Open. Showed** in two of three runs of `lab run smoke --speed 100` whose processes were stopped at random for up to 3 s: `meteo-3` on `site-02` "was never shown on the ground". No run without such stops has failed.

**Cause.** Its 20 MB fill most of the last pass that can also carry the report back before the plan ends. That pass closes at 11,567 s. The simulator, in which computing takes no time, reports at 11,366 s, so two real seconds are all that there is. A real run on a busy machine reported at 11,487 s. Nothing is dropped: there is no later contact.

**Tried.** With the plan's contacts repeated twice more, three of three such runs passed. That lifts the run's time limit, so it was not kept.

**Also.** An agent that is stopped for over 3.9 s in a rollout counts as lost, and the last good release rightly starts elsewhere. The checker knows only the scenario's own faults, and calls that a broken promise. Two of three runs with stops of up to 4.5 s broke promises, and the one that was traced did so in this way.
