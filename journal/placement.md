# Placement is not in the log

## The problem
`status-flood` has 6,770 machine faults in a day. If each moved instance were a log entry, flapping would cost fsyncs on three disks and
churn the reports that are ordered by that log. And the log can be lost, while the instances go on running.

## Options
| Option | Why not, or why |
|---|---|
| Assignments in the log, as schedulers usually do | Not built. An entry per move, and two sources of truth to reconcile after a lost log |
| Agents tell all three controllers everything | Not built. A new leader starts warm, but at three times the messages, and it must still fence the old leader's orders with a round trip |
| Agents tell the leader; a new leader asks them all first | Chosen. One LAN round trip at each change of leader |

The log holds one record per app. A rollout with a hook takes five or six entries whatever its size, and a flap takes none
(`TestReconnectionDisturbsNothing`). Stateful replicas are the exception: their machines are committed before they start.

A command is the app's whole next record, accepted only on top of the revision that it was worked out from. So the replicated machine has no
logic in which two versions of the program could differ.

The cost: a new leader does not know what a machine that is already down was running. It assumes that such a machine may hold any missing
replica, and waits out the same 130 s.

## A wrong guess: nothing is lost by upgrading a replica that is down
The first version gave the new release to any chosen machine with no healthy instance. Drawn seeds then showed two of three replicas on a broken
release for five minutes, because a second machine had rebooted during the trial. Now an unproven release goes to `maxUnavailable` machines,
and others come back with the last good one.

That fix was wrong in turn. It judged "unproven" from the live instances, so after a power cut late in a rollout it sent upgraded machines back.
The first proof is now an entry in the log.
