# Webhooks for Alertmanager, PagerDuty and Slack

## The problem

A webhook had one body, an `AlertEvent`. Alertmanager wants a list of labelled alerts and answered 400; PagerDuty wants a routing key in the body. No header could be
set, every webhook got every alert, and the only way to change a secret was to remove the webhook, which drops its queue.

## Choices

**Three fixed formats, not templates.** A template per webhook would serve any receiver, but the hard parts are not the body: Alertmanager needs reminders, and PagerDuty
a key that is the same for a beginning and its end. The queue and its retries are unchanged; a format is one function from an event to a body.

**Alertmanager is told state, not only events.** It keeps alerts in memory, and drops one that is not repeated.

| Option | What happens | Kept |
|---|---|---|
| Events alone | Each alert resolves by itself after `resolve_timeout`, five minutes | No |
| Events with an end years away | A restart of Alertmanager loses them for good, and a removed webhook leaves them for ever | No |
| Reminders through the ledger's queue | A Raft entry for each alert every 30 s | No |
| Reminders from a snapshot, with no `endsAt` | A ground that is down for five minutes tells everyone that all is well | No |
| Reminders from a snapshot, with a lease of an hour | | Yes |

These were reasoned from its documentation; only the last was built. The test runs Debian's Alertmanager 0.25, kills it together with the ground's leader, and sees the alert
come back and then resolve. A reminder runs only while the queue is empty, and on the goroutine that drains it, so it cannot overtake an end. With nothing to tell it posts an
empty list, so a wrong address raises `webhook-failing` on the day that it is added. A post of 500 alerts is 250 kB and takes 4 ms to make (`BenchmarkAFullReminder`, on a busy machine).

**Severity follows the kind alone.** The first idea was `critical` once an app has no healthy instance. But labels are an alert's identity in Alertmanager, so that would be a second
alert, with the first left firing. The generation is a label for the opposite reason: when a fix fails too, that must call someone again.

**Filters act as an event is queued**, so an unwanted one costs no record. An alert that 20 clusters share has no cluster, and its `clusters` names only those that joined since the
last post. Filtering on those names would give a team a beginning with no end, or keep it paged for other teams' clusters. So a webhook with `--cluster` gets the members
themselves, which the ledger notes anyway. A test draws alerts across the merging threshold and compares what such a webhook knows with what holds.

**All of PagerDuty has one address**, which the rule against a twice-added address refused. The fingerprint now covers the routing key too. The `dedup_key` has a mark of the fleet,
not the webhook's ID, so a webhook that is removed and added again resolves the incidents that it opened before.

**An update is sealed by whichever replica takes it**, from the secrets that it reads. Two at once would silently undo each other, so the command names the hash that it started from.
The former secret signs too for a day, which Standard Webhooks provides for; it reveals nothing if that secret has leaked.

## Not tried

PagerDuty and Slack themselves. The former's body follows its OpenAPI file, and both were posted only to mocks. The simulator has no alerter, so webhooks have no drawn seeds.
