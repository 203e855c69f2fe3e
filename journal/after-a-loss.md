# After a loss, nothing is guessed

## The problem

Five known bugs had one root. Once too many keepers had lost their disks, the cluster filled each gap with its best guess.

| Guess | What went wrong |
|---|---|
| The homes are those that some machine remembers | A machine that was off at its retirement remembered itself. That home was retired, so the replica started empty elsewhere |
| Data with no tag is no data | Another replica started on it, and a purge missed it |
| The controls with the highest count are the latest | An old disk's drains replaced a later hold |
| The highest restart has yet to be done | An old disk restarted an app once more |
| A staged generation has not begun if two clocks say so | Under a clock that had been ahead, the release before could start after it |

Each earlier fix had given one more field its own epoch. And a case showed a sixth guess that needs no declaration: a home that came back with an empty disk looked like one that was never used, so its replica started empty without a word.

## Old knowledge only forbids

`known.Value` has one `Declared`. Generations, hooks, floors and purges bear the ground's numbers, which no loss resets, so they merge from any disk. Homes, runs, restarts, controls, voters and rosters are counted by the cluster, and a value from before the declaration loses them (`Value.Under`).

| Option | Result |
|---|---|
| Drop every choice at the declaration | Rejected on paper. The last restart is part of a version's ID, so every restarted app that had survived would restart again. A machine in reach may also know a later hold than the ground |
| The declarer restates what those in reach know, but for the homes | Chosen (`Value.Declare`) |
| Raise `Declared` when the declaration is proposed, as 25c844c did | Unsafe once it drops anything. If the declaration fails and the others go on, their rosters would be dropped when the two sides meet. It is now raised only with the roster's `Done` |
| Keep an old disk's controls if nothing has changed since | It would have kept one more hold. But an old retirement that arrives late would move a replica that has since been given that machine. The hold is dropped, and `hold-lost` names it |

Two paths would have laundered old choices, and neither is in the keepers: the log of a returning controller, and the leader's own copy of a value. The first now gives only prohibitions, and a leader takes office afresh after a declaration.

The fields' own `Declared` could not be deleted. A keeper on 25c844c orders homes and runs by them, and would acknowledge a record that it had ignored. They only repeat the value's, and can go with the next level.

## Homes come from the data's tags

Package `homes` is pure. Three things were needed beyond the design.

- **A lone claimant is a guess too.** If the crew retires a machine that is off, and nobody in reach remembers that, its tag is the only one in sight. So an idle replica waits until every machine has answered or is retired. It does not wait if it is running, or if the crew has said that the silent machines are gone.
- **Data that a replica has left is tagged stale** as soon as the leader sees it, and the replica has data at its new home. Without that, every retirement in a site's past would raise a doubt after a loss.
- **Homes may have gaps.** With a dense list, replica 0's dead machine would have stopped replicas 1 and 2. `NoHome` is a number beyond any cluster's machines, which 25c844c already reads as a home that has left. The obvious -1 would make it panic.

## Data that has gone

The keepers record which replicas have written at their homes. That catches a new disk. The agent tags the directory's identity and whether it held files, which catches a disk that is not mounted while the tags are intact.

| The directory is | Option | Choice |
|---|---|---|
| Missing, or an empty one is in its place | Start, and tell the ground | No. A database would serve as empty for a round trip, and a disk that is mounted late would be hidden |
| | Wait for `data adopt` or `data discard` | Yes. It also ends by itself if the same directory returns |
| The same one, emptied | Wait | No. A queue empties its own directory, and nothing tells that from `rm`. A power cut would then keep a sound app down at a site with no crew |
| | Start, and tell the ground | Yes |

My first version let the replica start as soon as files appeared. That would have started it five seconds into a restore. Only the directory that it had ends the wait by itself.

`discard` is refused once the data is no longer in doubt, since the disk may be mounted while the request travels.

## Floors

No clock lowers a floor. The price is that after a declaration, an app with a staged generation stays down until that is due or someone replaces it. Status says so. Drawn seed 100002397 showed that any floor above the running generation had kept an app down with no note at all.

## Checks

- `known/value_test.go`: the merge laws across declarations, on 2,000 drawn triples.
- `homes/homes_test.go`: 5,000 drawn states each. No replica starts on other data, or empty without a word, and either decision ends any doubt.
- `cluster/data_test.go`: five ways to lose data, for a service and a job, with each of three remedies.
- 4,000 drawn histories, which had found three of these bugs, found none of this kind afterwards.

## What the draws found afterwards

| Found by | Fault | Fix |
|---|---|---|
| Real processes | The pauses between inspections grew while the release was fetched, so data that went seconds after the first start was not missed | They begin again at each start |
| History 1404 | If the ground knew of no roster, the recovery made no declaration, and an old hold returned | `Keeper.Restate` |
| History 3323 | The refusal of a replica's start called off a stateless hook on that machine, without end | Only the hook's own refusal does |
| Reading, while mending that | A stateless deploy that then failed had tagged the empty directory, so the replica returned to it without a word | Data that began later than the keepers recorded counts as missing |
| Seed 100002437 | The search for homes ended while the app was removed, so no loss was named | It ends only once a stateful version is wanted |
| The test of that | Recording one recalled home also ended the search for the others | `View.Moved`. The property test had not revised what it recorded, and now does |
| Seed 100005175 | A generation that had failed before the loss passed after it, since its hook or its one run was skipped as settled | The floor says that it failed, and why |
| A history | A stateless hook cleared the tag of a replica that ran on. After a loss, that replica started empty | The agent tags it again when the generation settles, and data with no owner is a doubt while a home is being sought |
| Reading another | Taking a stopped replica's machine dropped the homes of all higher ones | It leaves a gap |

## Cost

One more record of the keepers, and one log entry, when a replica first starts at a home. Nothing is added to a report unless something is lost or in doubt.

## Seven more, and what they had in common

Five came from fresh seeds and a fault run, and the rest from reading. In nearly all, somebody still knew the fact that was needed, and nobody asked.

| Found by | What went wrong | Who knew | Rule now |
|---|---|---|---|
| Fault run 566263 | A replica started on a disk that had been put back by 70 s, with no word | The keepers could have | They record each replica's mileage |
| Seed 9500827 | A wiped controller restarted an app, twice | The instance | One that a later request restarted passes for any earlier request |
| Seed 9500509 | An instance that had been replaced served on below a floor | The ground's last good generation | It is stopped |
| Seed 9400421 | An upgrade was shown `running`, and then `failed` | The very machine that failed it | A success is not judged again |
| Seed 11000945 | `data-lost` ended within 40 s, under a clock four months ahead | Any timer | The day is counted in running time |
| Reading | A stopped replica's older data was called absent, and was used without a word at the next scale-up | The search for homes, until it ended | `Homes.Left` keeps the doubt |
| Seed 9500655 | An app stayed down below a withdrawn removal that was staged | Nobody | See below |

### Mileage

The fault run's rule said that the start "found none". It had found the first generation's file, so the image was from just after the first start, and the tags agreed with everything that the keepers knew. The simulator's checker had an excuse for just this: "an old disk looks like any restart". That holds only if nobody else counts.

| Option | Result |
|---|---|
| Compare the generation that the machine last ran | Needs no new tag, but misses a database that runs for months with no deploy |
| Count every start | A crash loop would write to five keepers at each exit |
| Count an agent's first start of a version, and each hour of running | Chosen. 20 crashes cost no record, and a replica costs 24 a day |

The agent reports a count only once that is synced, or a power cut would look like an old disk. Its low bits come from the agent's incarnation, since a disk that is one behind reaches the same count again if it starts before a leader has looked. The replica starts and the ground is told: whoever puts an image back has nothing newer to offer, so waiting gains nothing.

### A forgotten restart

The last request to restart is part of a version's ID. I first meant to learn it back from the machines. But a machine that returns late would then restart all the others, which is the old bug 7. The agent now relabels its instance, so no order of arrivals matters.

### A forgotten success

The ground had answered the request for an epoch just before the report of the success arrived. My first fix put the late news in the receipt. The seed still failed: the intent was in the site's custody and the release on its disk, so the generation began again 7 s after the declaration, a round trip before any receipt. But a machine that has the release also has the leader's mark of how it settled. Both are kept, since each covers the other's gap. Where every disk is lost, the release must come again, and follows the same report as the receipt. The same race failed any app with a hook, as `unknown`. The checker's excuse `judgedAgain` is gone.

### Stopping below a floor

An instance that was to be replaced had been left running, since nothing could start in its place. That kept code serving which an operator might have rolled back, and which would not have been restarted after a crash. It is stopped now, at the price of one more instance down until the floor's generation begins.

### Lowering the floor, which was not done

| Idea | Why not |
|---|---|
| Pass over a staged removal that was withdrawn before its time | A fast clock may have carried it out, so Ordered would rest on a clock |
| Pass over a generation whose pause the cluster has confirmed | After a lost log, a relay can replay the posting from before the pause |
| Fail the withdrawn removal, and run the last good release under its number | The ground takes any settled purge for done, and would tell the next epoch to delete the data |
| Give the wait the reason `ForTimeAfterLoss`, which the checker accepts | It changes nothing for the app, and a restored ground learns from `ForResume` that a purge was withdrawn |

So the app of seed 9500655 does stay down, and that is now among the limits. The checker had three excuses for it, each from one seed, and each reading the words of a note. Together they took any wait below a floor if the last generation was running or rolling out, but not if it had failed. Reports now state the floor, and one rule has their place:

| | Before | Now |
|---|---|---|
| Wider | A failed generation's good release could be down only behind a staged floor, or one whose need awaited a decision | Behind any floor that waits with a cause |
| Wider | A stuck rollout needed lost disks since the floor was saved | Silent keepers count too, as they already did in one excuse, and so does a loss that no leader had yet recovered from |
| Narrower | The reason `ForTimeAfterLoss` excused anything, unchecked | The floor must be justified, status must say so, and an alert must be raised |
| Narrower | A floor was looked at only if it stopped something at the end | Each is checked when it is first stated |

`lostAtBothEnds` stays. It is another limit, where nobody is left who knows.

### Two more seeds

**12002182** made time stand still. A leader with an old record told a machine how an old generation had settled. The machine had a newer one, so it ignored the order and answered, and the leader gave it again. Such a machine is now left out.

**5176** had a hotfix go back to older code, and the lab's operator was at fault. After a vouch its status was blank, so it built the fix on the preinstalled release, and did not say so. The fix renewed every byte, so the ground could not tell by its files, and took it to be built on what ran. That operator now gives `--built-on`.
