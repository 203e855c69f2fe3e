# When an instance may stop

**The problem.** Eight cases and a seed each stopped an app's last good instance ([the bug](bugs/last-good-instance-is-stopped.md)). `place` asked "is it `Up`?" in five places, and counted any healthy instance against the budget. It saw neither a surge's stand-in, nor that a displaced release had never been proven.

**The guard came first.** `TestNoStopLeavesTooFewGoodInstances` draws three to six acts on two or three machines: deploys that are sound, sick, crashing, healthy only until shortly before their proof, or sound on one machine; rollbacks; restarts; drains; slow fetches; restarts of agents and leaders; reboots. It judges each stop of a good instance by what it knows of each release. On 4.0's rules 38 of its first 400 seeds failed, some through a fault of its own that was mended later (it read a dead leader's slots). With the rule below, 6,000 seeds left one, which is now mended too.

**The rule** is in `place/stops.go`. Each machine has a `Stake`: whether it serves, and whether it is proven. A proven one goes only if enough other proven ones serve. An unproven one goes if enough others serve at all. Replacements and the stops of extra instances both ask it, and a slot with a stand-in is never emptied without it.

| Option | Verdict |
|---|---|
| Count only proven instances, for every stop | Not built. Two replicas of an unproven release could then never be replaced, or would both go at once |
| Count a healthy instance of the good release at once | Tried. The search found a good release that had begun to exit after five seconds, and made up for a proven instance. It now counts after ten |
| Count it only once proven | Not built. After an agent's restart, a rollback would wait out `minHealthy` |
| Let the agent say whether its stand-in is proven | Not built. The slot's `Settled.Good` says enough, also from an agent of 4.0. A proven stand-in of a displaced rollout is taken for unproven |
| Judge a slot by its stand-in or its own instance, whichever is better | Tried. An unproven stand-in served, a young good instance was "proven", and together they counted |
| `keepsTurn` in a revert too | It covers ten seconds, and no restart of an app with `replicas: all`. `unreplaced` counts every replica that a silent machine took with it, in each phase |
| The agent alone decides how long a rollback's proof is | It knows only the release before its last good one. The permit now says when the whole proof is needed, and an agent that has restarted waits for it |
| Have the permit say when a brief proof is enough | Landed, and turned round. A controller of 4.0 never says so, and an urgent rollback under it waited out `minHealthy` |
| Wait for every machine that has just gone silent | Landed, and bounded. One that rebooted every 95 s held a revert up for ever. The search had only single reboots, and judged no delay |

**Stops that do not ask:** a removal, a replica that clashes with its successor (stateful, or in Kubernetes), an instance that has failed, a release that a settled generation has replaced, and a drain that ends a revert which is blocked.
