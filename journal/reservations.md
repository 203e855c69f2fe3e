# Reservations

## The problem

`resources` were only limits. Placement counted apps, so two that each might use 6 GiB could share a machine of 8 while another had room. Nothing kept two apps off one GPU, short of a label for each app and machine.

## The design, and what was passed over

Only the chosen design was built. The others were weighed on paper.

| Question | Chosen | Passed over, and why |
|---|---|---|
| What bounds a machine's memory and cores | What its `node.yaml` states. Without that, its hardware only orders the candidates | Always the hardware. Under 2.0 people set generous limits, and those sites could no longer have replaced a dead machine's apps after the upgrade |
| Who names the device | The agent, from its live processes. The controller only counts | The controller. It frees a slot when it orders a stop, while the process may have an hour's grace, and an agent may restart an instance with no controller in reach |
| Where a loan is stored | In the process's own record, which a new agent adopts | A table in the agent's store, which can be lost or old while the processes run on |
| Jobs | They reserve nothing at the controller, and take turns at the agent | A standing reservation: two nightly jobs would need two GPUs |
| Room for a revert | The larger of an instance's and its fallback's, as for ports | Only what runs: a rival would take the GPU during a failing upgrade, and the revert would have nowhere to go |
| The keys | `gpu`, and `counted` for other kinds | Any key under `resources`: `cpus: 2` would be taken for a device, and wait for ever |
| How a runtime learns of a device | A field of the instance | The variable: an app could set it in `env`, and be given any device without the permission |
| What the ground is told | For each resource, the largest offer, the total and the count of machines | Each machine's free room, which changes with every start and grows with the site. So a dry run misses room that is only scattered |
| A process's `cpu` | A control group's quota where the machine states its cores, and the binding otherwise | A quota everywhere: an app with `cpu: 0.1` has had a whole core since 2.0, and would drop to a tenth at its next start |

The quota was run on control groups of version 1 only. If the group cannot be made, the process stays bound.

## What it costs

`BenchmarkOneStepAmongReservations`, with ten other apps on each machine, on a busy computer:

| Machines | An app that reserves nothing | One that reserves memory, cores and a GPU |
|--:|--:|--:|
| 3 | 2 µs | 8 µs |
| 1,000 | 0.6 ms | 2.4 ms |

A site whose machines state nothing adds no byte to its reports.

## What was wrong at first

The ground counted what every other app *wanted*. So once one app was stuck for room, every upgrade was warned that it could not run. It now counts what a stuck or settled app was reported to run.

A deploy that is not yet reported was still counted in full. One with `replicas: all` was counted on three machines and got one, so the next app was told that none of its replicas could run, and ran. Such an app now counts for what it has running, or one. Leaving all unreported deploys out would lose the warning between two contacts, when it is most wanted. So they count, and the warning says that it rests on them.
