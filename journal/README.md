# The journal

One file for each design decision: the problem, the options with their numbers, what failed, and the choice. Each is as it was written, so paths and figures may be old.

To learn the design, begin with [custody](custody-by-state.md), [scheduling](scheduling.md), [patches](patches.md), [keepers](keepers.md) and [the simulator](simulator.md). Entries name releases by commit: 7496711 is 1.0, and 25c844c is 2.0.

## The ground
- [Which intents travel, and how a rollout is steered](intents.md)
- [Changing the ledger's rules under three replicas](ledger-rules.md)
- [The leader decides, and the log holds its writes](replicated-writes.md)
- [Saving a deploy when the replicas are far apart](distant-replicas.md)
- [Replacing a ground replica](replacing-a-ground-replica.md)
- [Each side states its own facts](own-facts.md)
- [Going back, and not going on](going-back.md)
- [An urgent change on what the cluster has](hotfix.md)
- [A commit as one change](one-change.md)
- [A change is fixed when it is saved](a-change-is-fixed.md)
- [Raft without ticks](quiescent-raft.md)
- [Reads on the protocol's own loop](reads.md)
- [Splitting the ground's loop](splitting-the-loop.md)
- [The ground at 200,000 rows](full-size-ground.md)
- [Twenty thousand sites on one ground](twenty-thousand-sites.md)
- [Forty thousand sites, and a million rows](forty-thousand-sites.md)
- [Forty thousand sites, a second time](forty-thousand-sites-again.md)
- [Urgent work on an overloaded ground](urgent-under-overload.md)
- [A rollout over thousands of machines](wide-rollouts.md)
- [What one fault costs a delivery](one-fault-in-a-delivery.md)
- [2,000 real sites, and other runs on many machines](real-sites.md)
- [Retention](retention.md)
- [Deciding quota inside the state machine](quota.md)
- [A ground that has forgotten](restore.md)
- [Backups that follow the change](mirrors.md)
- [Changes to the fleet, and a ground that has gone back](fleet-changes.md)
- [A fleet file with no key, the API's certificate, and the way to tickets](keys.md)
- [A new plan, and an old one after a restore](splicing-plans.md)
- [How fast the ground saves and patches](ground-speed.md)

## Delivery
- [The baseline](first-delivery.md)
- [Custody that acts on state](custody-by-state.md)
- [What to send when](scheduling.md)
- [The finer rules of delivery](delivery-rules.md)
- [Lateness against its targets](lateness-table.md)
- [Each site holds its share of the charter](shares.md)
- [Bounded regions, and booking off the loop](bounded-regions.md)
- [Yielding a contact that a job cannot use to finish](yielding.md)
- [Searching over the order of booking](searching-the-order.md)
- [Pieces of which there is no word](unanswered-pieces.md)
- [Waiting for room at a relay](waiting-for-room.md)
- [Which pieces idle time repeats](idle-repeats.md)
- [Decoding before urgent work](decoding-before-urgent-work.md)
- [The base that makes a release run soonest](soonest-base.md)
- [After a planned absence](silent-windows.md)
- [Sending ahead](sending-ahead.md)
- [Sending builds ahead](sending-builds-ahead.md)
- [Asking for contact time](asking-for-time.md)
- [Why the latest pairs are last](the-latest-pairs.md)
- [A relay in front of a site](site-relays.md)
- [`storm` is no later than under 3.1](storm-is-no-later.md)
- [Hedging on a full contact](hedging-ahead.md)
- [Links that are dead for good](dead-links.md)
- [Links that do not follow their plan](plan-as-forecast.md)
- [Forecasting a patch that does not exist yet](forecasts.md)
- [Which patches a cluster is sent](which-patches.md)
- [Piles of waiting generations](piles.md)
- [A cluster that is silent against the plan](outages.md)
- [Packing the report](report-size.md)
- [Waves with no round trip](waves.md)
- [Carried media](carried-media.md)

## Links
- [Repairing a link without a round trip](link-repair.md)
- [NAT, single copies and congestion](ip-links.md)
- [A relay's speed, and its restart](relay-speed.md)
- [Gigabits through a relay](gigabits.md)
- [Keeping to the plan with a wrong clock](link-clocks.md)
- [Paths with a small MTU](small-paths.md)
- [Crossing a relay that is not ours](gateways.md)
- [Bearers, budgets and TLS](bearers.md)
- [Carriers that many sites share](carriers.md)

## Releases and patches
- [Storing chunks and pieces](chunk-store.md)
- [Memory for releases of very many files](large-releases.md)
- [Patches in the fewest bytes](patches.md)
- [Choosing what to send for a release](choosing-a-patch.md)
- [How hard to try, and how large it will be](effort-and-guesses.md)
- [Choosing an effort](choosing-an-effort.md)
- [True prices of an effort](true-prices.md)
- [Fewer bytes in first installs](first-installs.md)
- [Releases of up to 300 GB](very-large-releases.md)
- [Building on every computer](builders.md)
- [Builders add up](builders-add-up.md)
- [One large program on every core](large-programs.md)
- [A coder for links that would otherwise idle](swift-coder.md)
- [A stronger coder for format 2](strong-coder.md)
- [Deriving a program's tables from its code](derived-tables.md)
- [Executables of any size, in bounded memory](large-executables.md)
- [When a coder has a bug](bugs-in-coders.md)
- [Searching random bytes sparsely](sparse-search.md)
- [Why real processes did not follow the simulator, and patching under load](real-process-speed.md)
- [Seeing through xz, zstd and images](recoding.md)
- [Storing images inflated](inflated-images.md)
- [Work follows the change, for images too](known-layers.md)
- [Only a site's builds travel](builds-that-travel.md)
- [The save of a large release](large-saves.md)
- [What a first install may draw on](related-releases.md)
- [Coding floats as floats](weights.md)

## Clusters
- [Order rests on keepers, not on the log](keepers.md)
- [After a loss, nothing is guessed](after-a-loss.md)
- [One way back from a loss](one-way-back.md)
- [An older program sees only its upgrade](only-its-upgrade.md)
- [Restoring a replica](restoring-a-replica.md)
- [A site that is put back, and keepers that are gone for good](site-put-back.md)
- [Seven small bugs of the cluster](seven-cluster-bugs.md)
- [Sites of one or two computers](small-sites.md)
- [Cutting recovery and homes out of the controller](cutting-the-site.md)
- [What recovery and upgrade are made of](concepts.md)
- [Nothing starts without a fresh permit](permits.md)
- [Old disks and new epochs](old-disks-and-epochs.md)
- [Faults after a lost log or a power cut](lost-logs-and-hooks.md)
- [Replacing a controller with no round trip](standbys.md)
- [Local state on a full or damaged disk](local-state.md)
- [Placement is not in the log](placement.md)
- [Probation](probation.md)
- [Going back rests on what the cluster ran](going-back-from-facts.md)
- [Going back, judged by every short history](the-short-histories.md)
- [The controller decides, then acts](controller-step.md)
- [A site's calendar](calendar.md)
- [Reservations](reservations.md)
- [Files, and the apps that use them](files-and-uses.md)
- [Code and Files match by a stamp](stamps.md)
- [One function says what runs where](one-plan.md)
- [When a release counts as good, and how fast it returns](good-releases.md)
- [When a rollout gives way](displacing-rollouts.md)
- [When an instance may stop](when-an-instance-may-stop.md)
- [Adding machines to a running cluster](adding-machines.md)
- [Spreading a release through a cluster](spreading.md)
- [An agent in one large binary](agent-footprint.md)

## Running apps
- [An address that stays](stable-addresses.md)
- [Where apps' control groups lie](delegated-cgroups.md)
- [Pulling over bad lines, from any registry](pulling.md)
- [What users expect of a machine](everyday-on-a-machine.md)
- [Apps that outlive their agent](process-runtime.md)
- [Nine known bugs of machines](machines-known-bugs.md)
- [An agent's work follows the change](agents-trees.md)
- [One reading, and a spare tree that is amended](spare-trees.md)
- [The machines' share of a delivery](machines-share.md)
- [The way of the bytes, from the client to each machine](the-bytes-way.md)
- [Urgent work first, and stages that overlap](overlap-at-a-site.md)
- [A slow disk delays only bulk](slow-disks.md)
- [Machines decode for their controllers](lending.md)
- [Where a controller's time goes](faster-decoding.md)
- [A shim for each instance](shim.md)
- [Containers as supervised processes](containers.md)
- [Kubernetes as a runtime](kubernetes.md)
- [Kubernetes converges on a plan](kubernetes-plan.md)
- [When a custom hook is at work, and when it may be deleted](custom-hooks.md)
- [Running charts with nobody there](charts.md)

## Keys and upgrades
- [Keys that never need a round trip](keys.md)
- [One key for each site, drawn by the ground](rekeying.md)
- [Joining with a ticket](joining.md)
- [A review of tickets, rotation and revocation](keys-reviewed.md)
- [The LAN admits by key](admitted-by-key.md)
- [Encryption from end to end](encryption.md)
- [Which node is which](node-identity.md)
- [Levels](levels.md)
- [Only 3.1 runs beside this release](only-the-release-before.md)
- [Only 4.0 runs beside this release](only-4.0-beside.md)
- [Only adjacent releases meet](adjacent-releases.md)
- [Upgrading the control system with nobody there](self-upgrade.md)
- [A relay that has forgotten its upgrades](relay-upgrades.md)
- [Installing, tried as a user would](installing.md)
- [Signed builds, and revoking a site](signing.md)
- [Numbers for releases](release-numbers.md)

## What operators use
- [One commit, one release](one-commit-one-release.md)
- [Webhooks for Alertmanager, PagerDuty and Slack](webhook-formats.md)
- [A webhook that refuses one event](refused-webhooks.md)
- [Applying a directory](apply.md)
- [Each cluster's own values](own-values.md)
- [Bringing a Compose project](compose.md)
- [Alerts: found from the views, noted in the ledger](alerts.md)
- [The operators' commands on macOS and Windows](macos-and-windows.md)
- [A logbook that comes unasked](logbook.md)
- [Error lines that come unasked](error-lines.md)
- [A budget for status and the logbook](status-budget.md)
- [Warnings at submission](warnings.md)
- [One verdict for each row, and one audit entry for each action](verdicts.md)
- [The operator's own line](operators-lines.md)
- [Fetching a file](fetching-files.md)
- [The outbox](outbox.md)
- [The ground sends a lost dump back](crates-go-back.md)
- [The rows of lost data, order and quota that stay](rows-of-lost-data.md)
- [The console: static pages over the public API](console.md)
- [Reading YAML by the receiving type](yaml.md)
- [A manual that teaches](manual.md)
- [Redis by hand, from the manual alone](by-hand.md)
- [Installing, upgrading and restoring, from the manual alone](outside-checks.md)
- [Reading at scale](reading-at-scale.md)

## Checking it
- [A simulator that runs the real code](simulator.md)
- [Real costs in the simulator](real-costs.md)
- [Simulating 2,000 sites](wide-simulation.md)
- [A stand-in for 2,000 sites](stand-in.md)
- [The time that the checks take](ci-time.md)
- [Drawing faults that find something](drawn-seeds.md)
- [Status that went back](seeds-status.md)
- [What the checker allows](allowances.md)
- [Flipping bits, and upgrading in the simulator](widest-seeds.md)
- [Drawing every key and command](drawn-commands.md)
- [Checking the ground's answers without a search](linearizability.md)
- [A lab of real processes](real-lab.md)
- [Real processes against the simulator](many-machines.md)
- [The whole fleet on separate machines, again](whole-fleet.md)
- [Real sizes, timed against release 3.1](real-sizes-timed.md)
- [Less work at real sizes](less-work-at-real-sizes.md)
- [Sending a patch in parts](patches-in-parts.md)
- [`deep-ops` and `status-flood` on part of one machine](largest-on-one-machine.md)
- [The independent check](independent-check.md)
- [The promises that are checked](promises.md)
- [Which known issues are limits](impossible-rows.md)
- [Runs of the independent check](fault-runs.md)
- [Checking shared work, known layers, overload and slow disks](checking-shared-work.md)
- [Making the fault run see more](seeing-more.md)
- [A second reading of changed tests](second-reading.md)
- [Tests that were replaced since 3.0](tests-replaced-since-3.0.md)
- [Tests that were replaced since 3.1](tests-replaced-since-3.1.md)
- [Proving a refactoring, and guarding the shape](hashes-and-shape.md)
- [Where the time of a delivery goes](where-the-time-goes.md)
- [A day of the whole fleet, and where its time goes](the-full-day.md)
- [The site of 200, before and after the work on speed](the-site-of-200.md)
- [The checks of 4.0](checks-of-4.0.md)
- [The checks of 4.1](checks-of-4.1.md)
- [The goals that were missed](goals.md)
- [Reading every package](the-read.md)
- [The measurements that the long manual held](measurements.md)
- [Figures that the manual no longer gives](earlier-figures.md)
- [The fields that 3.0 and 3.1 added](fields-of-level-3.md)

## Bugs
- [Every bug, by subject](bugs/README.md)
- [Single fixes, a line for each](single-fixes.md)
- [Closing bugs at their roots](roots.md)
- [Attempts to break the fixes](breaking-the-fixes.md)
- [What the testers found](testers.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [Testing placement, needs and scheduled jobs](tested/t-cluster.md)
- [Testing everyday use on a machine](tested/t-machines.md)
- [Testing the ledger, upgrades and going back](tested/t-ledger.md)
- [Testing Kubernetes, and calling a removal off](tested/t-kube.md)
- [Testing alerts, waves, forecasts and waivers](tested/t-ops.md)
- [Testing IP links, plans, the console and the audit](tested/t-net.md)
- [Testing four testers' fixes](tested/t-mends.md)
- [Testing replicas' data after a loss](tested/t-recovery.md)
- [Suspicions about the ground that needed no fix](suspicions-ground.md)
- [Suspicions about outboxes and restores that needed no fix](suspicions-data.md)
- [Suspicions about the cluster that needed no fix](suspicions-cluster.md)
- [Suspicions about sites that needed no fix](suspicions-sites.md)
- [Suspicions about delivery that are no bugs now](suspicions-delivery.md)
- [Suspicions about access and alerts, and what stays open](suspicions-edges.md)
- [A known issue that had been fixed already](suspicions-lists.md)
