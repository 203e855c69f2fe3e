# When a release counts as good, and how fast it returns

## The problems
- A scheduled job settled once a machine had its release. One whose every run failed opened the next wave, and was what `rollback --to last-good` returned to.
- A cluster kept telling the next wave of its success while the app was down.
- With `minHealthy: 10m`, a rollback of three replicas left the last bad one running for 20 minutes. So did a revert.

## A job's first success
`wait` had to end as before, so the generation is still `running` before any run.

| Option | Why not, or why |
|---|---|
| Leave `Good` alone at settling, and promote at the first success | Not built. About eight places assume that a running generation's version is `Good`: the crew's revert, needs, kept ports, homes. 25c844c would never promote it after going back |
| Promote as before, and take it back when the next generation begins with no success on record | Chosen. `Good` matters only from then on |

A verdict cannot be rewritten, since ties never displace. So the next generation's `Begun` names the one that was `NeverGood`, and `LastVerdict` applies that. Probation can use the same field.

We first meant to compare the generation of the last success with the job's. That is wrong: while an upgrade has no machine, the old job succeeds under the new number. The success now names its version.

Two exceptions stay. A job that came by rollback is not taken back, since that would restore what somebody rolled back from. And with nothing good before it, it stays, or a stuck upgrade would end its schedule.

**Cost.** A daily job that is deployed twice in a day falls back two releases. A wave of a daily job takes a day, unless it is promoted.

## Going back
| Between replicas | Why not, or why |
|---|---|
| Nothing | Not built. Old code that dies on migrated data would take every replica |
| The first healthy check | Not built. Without a health check, that is at once |
| Ten healthy seconds, the default `minHealthy` | Chosen. Apps with the default behave as before |

On the rig, three replicas return within a minute, where they took over 20. The generation settles only after the full proof, so a failure is still caught. The leader keeps the time, so agents of 25c844c need nothing new.

Only a version that has served on that cluster is hurried. The log remembers 16; after its loss, two. A rollback to one that the cluster skipped is proven in full.

The same test showed a second wait: a rollout that had replaced every instance did not give way to its own rollback until its last proof. It now does.
