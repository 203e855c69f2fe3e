# Which intents travel, and how a rollout is steered

## One slot for each app, or one for each generation
The first design posted an app's newest intent under the app's name, so that it replaced older ones in every queue. That saves a
few hundred bytes, and has a cost: if the newest release is large, a small older one that is already on the cluster cannot run,
because its intent was replaced on the way.

Simulated at 7255b07, with `mostPosted` in `ledger/pair.go` at 1 and at 8. Lateness in minutes:

| Scenario | Newest only: mean, urgent p99 | Newest eight: mean, urgent p99 |
|---|---|---|
| day-small | 48.4, 455.5 | 30.4, 10.2 |
| chaos | 68.0, 309.0 | 65.3, 309.0 |
| ack-loss | 17.7, 5.8 | 14.6, 5.8 |

Eight it is. A rollback, cancellation or removal stops the deploys before it from being offered, unless they are required.

## The outbox holds no state
What the leader offers is a function of the ledger and each cluster's latest report. There is no "sent" flag to lose or to trust.
A new leader and a cluster that was wiped need no code of their own: the report lacks the intent, so it is offered.
What operators are shown is kept apart from the latest report, since that may go back and the generation shown may not.

## Waves, pauses and staging are one mechanism
Holding a later wave's intent on the ground is simplest, but its bytes would then start only after the canary's report. Instead
the intent travels at once, marked paused, and opening the wave sends a higher revision of the same generation. The wave costs one
small notice. A pause is the same flag, and staging a time beside it.

Two traps came with it. A newer generation would have queued behind a required one that a failed canary had halted, for ever and
silently; it is now refused unless it abandons it. And a rollback could pick a staged release as "the one intended before", and so
start it a week early; a held or staged generation is now passed over unless it is known to have run.

## Cancelling is a new generation
The ground cannot know that an intent has not left. Withdrawing it would leave the cluster running something that the ground no
longer wants, with nothing to correct it. So `queue cancel` saves a rollback or a removal.

## Refusals are remembered
The client asks a second replica while the first is silent. If only successes were stored under a request id, one copy could be
refused, the operator told so, and the other copy saved a moment later when a report freed space. So the ledger stores refusals
too. The price is that a repeat with the same id is refused again after its cause is gone.
