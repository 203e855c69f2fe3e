# One function says what runs where

## The problem
Orders left the controller from 28 places. `converge`, `try`, `replace`, `heal`, `healLeftBehind`, `retry` and `hold` each counted replicas in its own way, so a fix to one contradicted another. The plainest result: displace a broken upgrade with one that no machine fits, and the app stayed down beside idle machines. `heal` filled only empty slots, and took the broken instance for a replica.

## The choice
`place.Want` goes from a value to a plan, in three parts:

1. The target takes as many of its seats as its pace allows: none that it lacks, `maxUnavailable` on trial, or all.
2. While that is not all, the last good version makes up its own count of replicas.
3. Any other instance stays until something has taken its place.

`place.Moves` compares the plan with the slots under one budget. It knows nothing of phases, holds or versions' roles. Status prints the plan's reason. Starting a replacement beside the old instance, later, needs only a further action in `Moves`.

Six other orders still carry `Run` or `Stop`. Three mark slots with an outcome or end a fetch, and the others purge, set data aside, and withdraw from Kubernetes.

| Option | Why not |
|---|---|
| A map from machine to version, and nothing else | It cannot say "serve until replaced", which drains and reverts need. So a place can be `Extra` |
| Stop extra instances during a rollout as soon as enough serve | Not built. A failure after that would have more to start again, and under `onFailure: hold` could not |
| Trim surplus first, then fill by choosing | Not built. It oscillates: a machine that is chosen last, but serves, counts for the trim and not for the fill. The last good version's seats are therefore kept first |
| Record "tried" with the keepers, at the first permit | Not built. A controller of 25c844c permits without recording, so it would hold only at level 3. The log's `Untried` is now set for every upgrade instead. That costs one entry for a rollout with no hook, and a lost log errs towards "tried" |

## How it was checked
The existing tests passed at the first run, but for one that caught a dropped line of status. That proved little. So 3,000 drawn histories were played on the old code and the new, and their starts and stops compared, within 4 s. 148 differed. We read the first difference of the 70 shortest, and eight in full.

| Difference | Verdict |
|---|---|
| A broken instance of a displaced upgrade is replaced | The aim |
| A restart waits for a machine that has just left | Meant. It had broken `maxUnavailable` |
| The last good version is healed, or drained, during a trial | Meant |
| Surplus is trimmed within a hook's first two minutes | Harmless |
| After a loss of disks, a stateful last good version got no homes | Our bug: it needed a seat to be offered a home |
| A crashed instance delayed the next rollout by 8 s | Our bug: a stale flag |
| Replicas that a change of count had added were stopped | Our bug: versions with one ID can differ in replicas |
| Old code was healed in the same instant as the hook began | Our bug. Healing now waits while a seat is getting the release |

Two more methods found what that did not:
- **Drawn states, on `place` alone.** 200,000 take 27 s. They found three ways to stop a surplus instance while the app was short.
- **48,000 further histories.** The worst find was a livelock, once. The last good version was given a home during a trial. Clearing that machine stopped the target, which was ordered again. We had thought that giving homes in every pace was the uniform rule. It now gets them only while the rollout is paused.

The move of the record into `cluster/app` came first, by a tool, and changed all 40 hashes. Two unexported fields had become exported, and so were being stored. No test had noticed.

## Cost
Lateness in minutes, as p99 / mean over all pairs, and the simulator's processor time. Old and new ran side by side on a loaded machine, for seeds 1 to 3.

| | Before | After |
|---|---|---|
| `day-small` | 274.0 to 274.1 / 14.6 | the same |
| `status-flood` | 37.6 to 37.9 / 8.0 to 8.1 | the same |
| Its processor time | 133, 141, 136 s | 168, 180, 184 s |

We guessed at allocation, and replaced maps and growing slices. `Want` then still took 32 s, or 21% of the run. A profile showed the sort: we had swapped the stable one for pdqsort with the machine as a tie-break, and most candidates are equal and in order. With the stable one it takes 19 s, or 17%. Those are single runs, and the second had a quieter machine.

The code is not shorter. `place` has 2,300 lines, of which the four files of `Want` and `Moves` have about 700; the rest moved there from the controller.
