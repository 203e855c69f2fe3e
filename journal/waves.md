# Waves with no round trip

**Problem.** A wave opened when the canary's report had reached the ground and the ground's word had come back. Two sites under one orbiter waited half a day for each other.

## The design
The ground draws a ticket for the generation. A later wave's intent stays paused, and gains a gate: the earlier clusters whose success the ground has not recorded.
Each of those sends its followers a signed, encrypted list of the tickets that it now runs. The ground still opens every wave, so this is only ever a short cut.

| Choice | Instead of | Because |
|---|---|---|
| A random ticket | The generation's number | A restored ground can give a number twice |
| Every earlier cluster must succeed | Counting as `--tolerate` does | A relay could hide the one failure |
| A standing list, kept by the node and given to each leader | A log entry for each success | A revert withdraws a ticket by the same notice, and nothing new is replicated |
| The sender is looked up in the charter | Adding the region's clusters to a cluster's sites | Those lists feed its scheduler, and each site costs it a peer |
| At most 16 clusters in a gate | Any number | Notices grow as the product of two waves' sizes |

## Figures
Earth sees the orbiter for 30 minutes in 12 hours, 12.5 light-minutes away. The orbiter passes over the sites 10 minutes apart, every 2 hours.
"Before" is the same program with no gates given. One run each.

| From the first site's start | Before | After |
|---|---|---|
| To the second's, on real processes at speed 100 | 12 h 10 min | 10 min 13 s |
| To the second's, simulated | 12 h 10 min | 10 min |
| To the third wave's, simulated | 24 h 20 min | 20 min |

On real processes, the ground showed both sites running after 12.2 hours in place of 24.2. With a relay that corrupted and replayed two bundles in three,
one simulated run of four fell back to the ground's times, and none began a wave out of order.

## Traps
- A pause of a queued step changed nothing that was sent, since it was paused already. It must now take the gate away, so any change of the gate raises the revision.
- One report opened one wave. A second wave can now report before the first, so opening a wave looks again, and a failure in a wave that the ground has not opened shuts the gates behind it.
- After a lost log, a relay can replay the intent from before a pause. The keepers hold the newest revision seen without its gate, and no older gate opens.
  One pair for the app is enough: it also shuts older generations' gates, which costs only time. After the loss of every disk, no gate up to the ground's floor opens.
- A gated release is kept, and counted in the quota, like a staged one. It stops counting once a failure has halted it, or every halted rollout would take a copy's room.

We first expected the canary to start in every run with a lying relay. In one, the release never got through before the rollback, which is a delay and no fault.

## A canary that succeeded and then died
Waves went by outcomes. A report that said "running, 0 of 1 healthy" opened the next one, and a canary in mid-revert had no outcome yet, so `--tolerate` took it for silent.

Reading health from the latest report, with nothing stored, was the first plan. It fails when an operator mends the canary: the report then speaks of the
newer generation, the old outcome is `running` again, and the next report from another canary lets the broken release out. So each step of a generation with waves keeps a `Doubt`
from the last report that showed it.

Demanding every replica healthy was rejected: with `replicas: all` and one dead machine, no wave would ever open. Missing replicas count only beyond the machines that are down, and with a note.
