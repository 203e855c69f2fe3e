# Drawing faults that find something

## The problem

The standard scenarios never overlap two faults in a group, and strike at whole seconds. A node works for a few milliseconds an
hour, so nearly every such fault finds it idle. `smoke` and `chaos` passed the first time that the simulator played them.
Of the first 200 drawn seeds, 56 failed.

## Ambushes

Two ways to strike a node at work were considered. One plays the seed calmly, notes when things happen, and puts a fault there.
But the first fault moves everything after it, so each further fault costs another run. The other, which was built, arms a trap:
after a drawn moment, count the node's writes or messages, and strike 10 µs to 3 s after the Nth. The checker is then given the
faults as they fell.

## Can the checks fail?

Each row is one deliberate edit, built with `go build -overlay` and played on drawn seeds. The first round had 400 seeds, which
the unedited code passed.

| Promise | Breakage | Seeds that failed | Caught as |
|---|---|---|---|
| Saved | Raft does not wait for its sync | 74 of 400 | A generation given twice; not linearizable; a hook run twice |
| Saved | A restarted replica trusts its own disk | 8 of 400 | A generation given twice; Raft's "tocommit out of range" |
| Saved | Request ids are ignored | 10 of 400 | Not linearizable |
| Saved | The release is on one replica when the intent is saved | 0 of 400, then 4 of 600 | Never delivered |
| Ordered | An older intent is accepted | 321 of 400 | A hook run twice |
| Ordered | Required generations are skipped | 141 of 400 | A required generation passed |
| Ordered | A hook is ordered again after its machine restarts | 12 of 400 | A hook run twice |
| Ordered | A permit to start never expires | 0 of 400, then 11 of 600 | An older generation after a newer |
| Ordered | Hooks run under an epoch's floor (both guards removed) | 34 of 500 | A hook run twice |
| Ordered | Agents drop the fence on the leader's term | **0 of 1,000** | Only by `TestAgentIgnoresADeposedLeadersOrders` |
| Whole | Files are not checked before a start | 39 of 400 | Started with damaged files |
| Honest | Status is read without a barrier | 376 of 400 | Not linearizable; the generation shown went back |
| Honest | A report of a lower generation is shown | 1 of 400 | The generation shown went back |
| Honest | Signatures are not checked | 11 of 400 | A false state shown; never delivered |
| Never dropped | The quota is not checked | 67 of 400 | Saved although over the quota |
| Never dropped | The ground never sends an intent again | 1 of 400 | Never delivered |
| Never dropped | A relay accepts custody before its sync | **0 of 600** | Only by `TestAcceptedCustodySurvivesPowerLoss` and two others |

The checker was loosened several times afterwards (see below), so the edits that seeds had caught were played again on the final one, on
400 seeds each. All 15 were still caught, by 4 to 344 seeds.

What the survivors taught:

- Two showed that the faults were too blunt. Traps counted only writes, and an agent writes nothing between asking for a permit
  and using it, so they now count messages too. A ground replica is now also wiped in the middle of a save.
- The floor's first edit survived 1,500 seeds. The guess was that a newer generation always hid the forgotten one, and a story was
  added that wipes the controllers in the last rollout. It still survived: the code has a second guard, and the edit had removed one.
- The fence survives because a deposed leader can start nothing without a permit, which needs a quorum, and it steps down as soon as
  it loses its peers. Adding `split` faults did not change that. The fence is a second line, and has its own test.
- A relay that loses what it accepted costs only time, since the ground sends whatever is wanted and not held. That is the design.

## What the seeds found in the system

| Where | Fault |
|---|---|
| Link | On a lossy one-way link, a piece was sent whole again and again, and never completed |
| Custody | Over a one-way link, a cluster refused the stock that carried its signals, so it was repeated for ever |
| Custody | After a key rotation, a wiped site signed with its retired key, so nobody believed that it lacked the charter. Once rotations were drawn, 81 of 1,500 seeds never recovered |
| Intake | A required release was built, taken for a step on the way to a later one, collected, and never asked for again |
| Planner | A rollback to a release that the cluster never got was not shipped |
| Ground | Status did not say "halted" when the generation that needed a decision was not the newest |
| Ground | A vouch dropped the answer to a cluster's plea but remembered the plea, so it was never answered again |
| Ground | A vouch forgot what had been shown, so a cluster that had also lost its log could take status back. One seed in 10,000 unseen ones found it |
| Recovery | A new epoch that was interrupted within 10 ms of its start left the cluster waiting for ever |
| Recovery | After all three controllers were wiped during a broken release's trial, the last good release was forgotten and stopped |
| Rollout | A machine that rebooted during a broken release's trial was given that release, so most replicas were broken for five minutes |
| Rollout | The first fix for that sent machines back to the old release after the new one was proven |
| Rollout | A generation that had been displaced before it ever started was started after its successor's hook |
| Rollout | A machine with a stale or full disk restarted under an older number than it had already run |
| Rollout | A machine that was off during a removal restarted the removed release |
| Rollout | A permit whose barrier failed at once was asked for again without time passing |

## Where the checker had to learn

Its first version took a generation for settled once it ran on as many machines as no fault had touched. With three machines and a
power cut that is one, so an honest restart of the old release looked like disorder. Rather than drop the check, rough scenarios
wait for all the replicas. Availability is excused only while overlapping faults may have left the controllers without a group, and
until the generation at their floor begins. That time was first two round trips, and became four when a recovery could also need a charter
and a lost release. A release counts as proved a minute after its last start. None of this applies to the standard scenarios.

A model that had not written the checker then reviewed those changes, and found it no longer as strict. Any two overlapping controller faults,
even clock skews, excused a machine going back a generation; that covered 56% of cluster time. One second of ground skew widened every time
check for the whole run. Made-up records with real breaches passed. The first excuse is now gone, the second lasts only until clocks can be
right again, and overlap must be between different controllers and not mere skew.

That exposed two of 10,000 seeds. Seed 9779 is the documented limit, and we left it failing rather than excuse it again. Seed 4305 was a real
fault: after a power cut, the surviving controllers' logs still showed a hook as running, so a machine restarted under the older number although
the newer release had started elsewhere. A controller with no group now takes its newest generation as begun. That model also objected that a
needless halt can be waived after any earlier overlap; that is only narrowed.

## A second narrowing

Another reader replayed the 17 edits on 400 seeds each at `b63104b`. The same 15 were caught, by 2 to 345 seeds. With "trusts its own disk" the
sweep hung, and was stopped after two had failed. That reader found three allowances wider than their causes, and narrowed them:

| It excused | Now |
|---|---|
| Four round trips without availability after any overlap, even a power cut of a second | That only if two disks are lost or a plea could have been answered |
| A halt at any time after any overlap | Only for a required generation that a new epoch could have forgotten |
| Wrong observation times for the whole run, after a skew on any machine | Only from a skew on a controller or the ground, and not before it |

Seeds 1 to 3,400 still passed. The first version counted a plea from the overlap, and flagged seed 1000035 wrongly: a controller that is cut off
pleads alone. That seed's log showed the real bug of the old answer. It also missed that a controller back from a fault needs a moment to read its
peers (seed 1002837), so a fault within a second now counts as overlapping.

On the narrowed checker, at `094619e`, all 15 were caught again, on 150 seeds each (400 for resending). Unit tests still catch the other two.

## Wider seeds

Drawing anything new changes what every seed plays, and tests name seeds. So crashes, plans and restores begin at seed 1,000,001.

- The checker needs the true windows. So the radio keeps the scenario's plan, and nodes are told parts of it.
- A restore may lose what was saved since the backup, which the checker cannot tell from a broken promise. So no op falls between the two.
- Plans and restores found nothing in the first 1,700 seeds. Crashes failed 11, all by the one start that needs no permit.

That start is now allowed where the machine can ask nobody. The first allowance accepted any earlier crash on that machine; a second reader
saw it, and it now needs the crash of that very instance. Its later extension to three dead controllers was [read again](independent-check.md#changes-to-the-tests).

## Seed 9779, and who else can know
An app had one replica. All three controllers were wiped, and its machine was given an old disk, so it restarted generation 1 after 2. We had called this a
limit of the design. But two other machines were up and in reach. They knew nothing only because nobody had told them.

| Option | Verdict |
|---|---|
| Wiped controllers permit nothing until the ground answers | Rejected: every app would stay down for a round trip, against the design |
| Tell every machine of every generation | Not built: 200 writes for each pair, where three match the number of disks that must be lost anyway |
| Tell machines until three know | Chosen. It is an ordinary `Stop` order to an empty slot, so older agents take it, and the controllers already weigh every slot |

A machine that once ran the app is told the number but not the outcome: that order would take down a Kubernetes app's objects. The replica with the old disk now waits for the
new epoch. What remains is a cluster in which every machine that knew is also lost or out of reach, as one of a single machine always is.

Seeds with app crashes then found a frozen machine that woke, saw its sessions down, and restarted an old generation 0.1 s before they returned. It now has to run for 10 s with no
controller first. A machine that stays cut off still restarts what it ran, since it cannot tell that from the loss of all controllers.

## Five of 20,000 seeds, at 203e267
| Seeds | First guess | Cause | Change |
|---|---|---|---|
| 3007186, 3007846, 3010192 | A trial's deadline that never fired | The crew's hold came during a broken release's trial, and the controller then ignored the failure. An app with one replica was down for 60 minutes, where five were due | The system: a failed instance fails its generation during a hold too |
| 3000687 | A standby that the radio did not know | A new plan and a key rotation reached the log within 6 ms. The ground refused the plan and said to repeat it. The simulated administrator did so 4,457 times under the same request id, which returns the first answer, so the contacts ran out | The simulator: it repeats such a change under a new id, as the command does. A rotation that lost the race would have panicked |
| 3006319 | | A machine came back during a trial and restarted the release before for 0.1 s, which is allowed. With one replica, the checker took that for a takeover, and later called the true last good release wrong | The checker: such a start retires no other release. It now also refuses the older release later, which it had accepted |

Three answers to the hold were weighed. Excusing it in the checker would keep an outage that nobody asked for. Replacing only the failed instance would forget the failure, so the broken
release would get a second trial when the hold ends. Failing the generation needs no new rule, since a revert already went on during a hold. Its cost is that
healthy new instances also go back while the crew wants quiet; `onFailure: hold` prevents that.

## Two more, at 9aa02e3
| Seed | Cause | Change |
|---|---|---|
| 5023316 | The crew's hold came a second after an app's only replica was replaced, so the rollout never ended. The new release served for 59 minutes, its machine lost power, and the release before took its place | The system: a held rollout ends once every replica is proven and nothing is left to start or stop |
| 5030616 | After a power cut, one machine froze and one controller was split from the other two. The leader named both as silent and started nothing, as two of six are too many then | The checker: it had counted a split controller as answering |

Excusing the first in the checker would have kept a rollback that nobody asked for. Ending the rollout touches no instance, and the crew can still revert it.
In the second, the machines reached all three controllers and could have passed answers on. That would be a new part of the protocol, and was not built.

## Three sweeps of 50,000
| From | Failed | The system's | The lab's or the checker's |
|---|---|---|---|
| 5,000,001 | 9 | 4: a hold kept a finished rollout open; a fast clock dated an export; a vouch erased a copy's epoch; empty spare controllers obeyed a declaration | 5 |
| 6,000,001 | 3 | 1: a start that had waited did not check its files again | 2 |
| 7,000,001 | 0 | | |

A few hundred seeds before each change had found none of these. The first sweep also showed that simulated copies of a site had always booted empty.

## Six seeds at 16eeec2
Two were left from an earlier sweep. The others came from a sweep of 1,500 from 9300001, and one from 9301501 that was stopped early. Each case is saved, and in each a cluster loses its record.

| Seeds | First guess | Cause | Change |
|---|---|---|---|
| 9200982, 9200092 | Something of sites with one computer | A pause came after the generation had begun. The ledger kept it, and refused `resume`, since nothing waited. After the loss the intent travelled again, paused, and the floor barred all that was older | The system: the report that shows a step begun ends its pause, with a new revision, so that a relay's paused copy loses |
| 9300397 | The ground had not heard of the purge | A purge below the floor began, and the next generation displaced it at once. The data went, but its outcome was `superseded`, so the ground never ordered it again, and an old disk brought the data back | The system: a report names the last purge that began |
| 9300602 | An empty standby cannot take over | The standby that had taken over was wiped, and needed the crew again. The simulated crew comes after an hour, and a run that looks settled stopped sending it after 20 minutes | The lab: it comes in the extra time too |
| 9301887 | The restored ground had heard of generation 6, and still gave 1 as the floor | It had not heard. The restore took generations 2 to 7, and the cluster then lost every disk | The checker excuses just that, and the limits name it. But the guess was a real bug beside it: the floor ignored a reported generation that the ledger lacked. That is mended, with a test of the ledger; no seed has shown it |
| 9302207 | | A standby took over with a record from generation 1, below a floor whose generation waited for another app. Status said stuck, and what to do | The checker: such a rollout may stay, if a newer generation had really begun before a loss |

For the pause, deriving `HeldBack` from the outcome would have needed no new field. But rules that 2.0 also applies read it, so replicas would have differed. For the purge, the ground could have
taken every superseded one for done. A purge that was paused in time and resumed too late would then have deleted live data. So both are rules of level 3, and known issues below it.

## Six seeds around ade9d943
| Seed | First guess | Cause | Change |
|---|---|---|---|
| 4300013 | The documented limit on retirements that nobody remembers | The ground had asked for this one, and still held the request. But it named a retired machine to a new epoch only if the last report showed a home there, and a restore had erased that report. The replica went back to its older data, with no alert | The system: every such request counts, for every app. Reading that code showed two more ways to forget, both closed from level 3: a vouch erased what reports had said of homes, and an answer dropped the request before any report showed its effect |
| 7017 | The checker, since `replicas` had been lowered | Lowering keeps the data. Its disk was wiped, and the lone controller then lost its record. The search for homes named as lost only the replicas of the running spec, so the next scale-up took the other for new | The system: the ground's floor, and a declaration, keep how many homes there were |
| 4400074 | A shared patch that did not apply | A bit flipped in a small site's only copy of a release, and a power cut followed. The checker allows for that wait, but the lab told it of a flip only when it was aimed at the machine, and not at the controller on the same computer | The lab tells it of both. The checker is unchanged |
| 9410654 | A needless declaration | Three of four keepers were empty, in a site that had grown. `site restored` empties both keepers on its computer, and the checker counted the machine's as only restarted | The checker counts it as empty. [That reason was wrong](seeing-more.md#a-second-reading-of-three-excuses) |
| 7310299 | The allowance for a rollout below a floor, on a failed generation | That needs three lost disks, and here a power cut and two dead machines brought the new epoch. The floor needed another app, whose required generation awaited an operator. Starting the older release would break Ordered, and starting the floor would break its need | The checker: a good release may stay down for just that |
| 4400015 | A site below level 3 | A generation at the floor skipped what it awaits | Already mended by 60e8f6fb |

For 7017, the other choice was an alert whenever a replica gets its first home after any new epoch. That needs no new field, but every later scale-up would raise a false `data-lost`.
Naming a retired machine for every app costs nothing where it has no tagged data, since the list only keeps such data from being believed.
