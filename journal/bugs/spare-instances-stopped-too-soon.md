# Instances that served were stopped as spare

**Found by** the tester of the core, on real processes, in plain use.

| Seen | Cause | Fix |
|---|---|---|
| `site revert` of a move to other machines stopped all three replicas before any had started. If the earlier release no longer started, the app stayed down. A drain during a `restart` also left nothing serving | Outside a rollout, an instance of another version on a machine that was not chosen stopped at once | One of the failed release, or one that has yet to restart, stays while it serves and its replacement does not |
| The crew held an upgrade from two replicas to four. Some minutes later the two new ones were stopped, stateful ones too. Tests showed the same for a move, and for a displaced rollout behind a long hook | Healing stopped whatever the last good release had no place for | An instance of the rollout, or a healthy one of a rollout that it displaced, stays if its own spec has a place for it |

A tester of the first fix found that, where the earlier release no longer started, not even a retirement ended the reverted one. It is no longer kept on a machine that is drained or retired.

An instance in Kubernetes still stops at once in a revert, since two releases would apply the same objects. So does a stateful replica that the earlier release lacks.

**Cost.** A reverted release runs on machines that the app is leaving until the earlier one is proven, as it does after a rollback. No format or message is new.

**Tests.** `cluster/spare_test.go`.
