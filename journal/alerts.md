# Alerts: found from the views, noted in the ledger

## The problem
Today worked out its own list in the browser, from status rows. With a machine, a relay or a ground replica dead, its tile said 0, and
the last two were listed nowhere. `explain` gave hop times through a relay that had been dead for hours. Nothing called anyone.

## One list
The list is a view (`status/alerts.go`): a function of the ledger, the plan, the relays' last word and the replica's sessions. The command,
the console, the metrics and the webhooks all read it.

| Option | Why not, or why |
|---|---|
| Raise alerts in the ledger's rules, as reports are applied | Half of them come from silence, which applies no command. Every new kind would be a new ledger format. Not built |
| **Find them afresh on each read** | A kind is a few lines, and works on a ground whose level is not raised. With 40 clusters and 952 pairs a read took 4 to 8 ms, and about 2 ms when it could reuse the list of the same second and log index |

Finding them afresh cannot say when one began: a dead machine is dated only by the latest report, which moves on each hour. So the
leader notes beginnings in the ledger, which webhooks need anyway.

## At least once
The first sketch had the leader remember what it had posted, and a new leader post whatever held. That loses an alert which begins and
ends while the far end is down, and every ending that falls in a change of leader. So one command both notes an alert and queues its event for
each webhook, and a later one drops what was taken. Both can be repeated. The test has the far end answer 502 through a failure and its
fix, kills the leader, and only then lets the far end accept.

The leader looks every 2 s from a goroutine, without a barrier, so the simulator and an idle group's silence are untouched. On `deep-ops`
the idle leader used 0.16 s of processor time in 20 s, and the followers 0.11 and 0.10.

## When a relay is silent
The scheduler's own rule waits for two missed refreshes of two hours each: over 4 h on an open link, and it then books through the relay
12 h later, which `explain` printed as a promise. A cluster's rule, one missed chance, would take the ETA from everything behind a relay
whenever weather cost one window. The view counts two missed chances: 2.5 h on an open link.

## Causes
At first any dead machine was given as the cause of every degraded or stuck app on its cluster. The first screenshot blamed a mistyped
label on a machine that had died afterwards. Since the rules page only for alerts without a cause, an old dead machine would also have
silenced a crash loop. A cause must now be no younger than its symptom, and enough machines must be down to account for the missing replicas.
It is still a guess, and is worded as one.

`keep_firing_for` bridged a change of leader in the first rules. Prometheus 2.34 refused the whole file for it, so they use `max_over_time`.

## What it costs the other readers
Not settled. With 300 consoles, each now asking for alerts after every deploy, p99 was 109 ms beside 51 ms for 7496711, run side by side at a
load average of 34. At a load of 54, four builds side by side could not be told apart: 182 ms for 7496711, 184 for this, 169 without
compression and 182 without the reads of alerts. It needs a quiet machine.

## An alert that changes
The leader compared keys alone, so "2 of 3 healthy" was the last word on an app that then went down. The same hid a second
`cluster-problem`, each further failed run, and a symptom that outlived its cause.

| Option | Why not, or why |
|---|---|
| Post whenever the message changes | A message has an app's last words, with times and process ids. A crash loop would post with every report |
| A kind `app-down` | Mends one of the four, and makes two alerts of one outage |
| End the alert and begin it again | Tells a pager "resolved" just as things get worse. It needs no new command, so a ground at level 2 does this |
| **A gist, and `alert.began` again when it changes** | Each kind says what is worth a post. Receivers need no new type of event |

## Failures between two reports
A view sees only the latest report, where a failed run that was followed by a good one is a count. The ledger now keeps a `Trend` beside
what is shown: when it heard of a failure that was already over. It is a remark, so 25c844c's replicas may drop it. The alert lasts 15 minutes.
"Until it has been posted" was the first idea, but `alerts` and Prometheus would then never show it. A generation that failed and was
replaced between contacts had the same hole, which no case covered. An outage that began and ended between two reports left
no trace in either, so a report now repeats when its author last saw the app down. That was at first in the leader's memory, which a power cut takes too; [tested/t-ops.md](tested/t-ops.md) has what replaced it.

## Causes, again
"No younger than its symptom" let any old trouble explain every later crash: a replaced controller's problem never ends, and a machine
that died last month accounts for one missing replica for ever. A cluster's problem is now a cause only if the cluster gave it as the
app's note, and a machine only if one report brought both. A missing cause pages twice, and a wrong one pages nobody.

## Restarts
The ground knows that it asked for a restart, but not when that arrived, and the answer travels apart from the report. So the cluster
says `Restarting`. The alert is withheld only while at most `maxUnavailable` are missing and none has left a note.
