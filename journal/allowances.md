# What the checker allows

## The problem
The checker had been loosened each time that a sweep showed it a case of its own making, and nobody had set the sum beside the checker of 7496711.
We did, line by line. Each addition was removed, or cut to its cause, with a test of the neighbouring violation.

| Added since 7496711 | Now |
|---|---|
| A first release that was never proven need not come back | **Removed.** The cluster returns to a displaced release that any machine has proven |
| Too few keepers excused all that no leader does, and eight round trips | It excuses missing replicas, but no stop of a good one. A declaration gets four round trips, as an epoch did |
| A split controller is a silent keeper | Kept: it does not answer the leader. Passing answers through machines would add a protocol, to bear one more fault |
| Skews add up, and a fault on "the leader" with any other | Only on one clock, with their signs, and only while both hold. The lab says whom a fault on the leader hit. The old check was wrong: the clock really is that far out |
| An unasked restart does not undo a removal | Kept. It is the correction for seed 1004336 |
| An unasked restart counts as a replica of a rollback to its release | Kept. It is the same mistake: both replicas did run |
| A surplus start of the release before is no takeover | Kept. The old check demanded a return to the older release, and now refuses that |
| Status may go back after two ground disks are lost | Only if the third replica was away or full, nobody had to vouch, and it is shown again within four round trips |
| Media bring an intent early | Kept, with one addition: they reach one controller, which may begin a generation and freeze with its only copy |
| None | An op whose every copy was lost need not arrive |

A model that had not written these changes then read them, and found six still too wide. A wait at a takeover kept the older release good for the rest of the run. Any three of five
controllers counted as all the voters, and a standby as one of two. Slow disks, and machines' full ones, counted as unable to record. An old wait excused later stops. A hold could be
forgotten with no disk lost. Each is narrowed. Extra replicas are still excused in a wait, since no leader can take office to stop them.

It is also stricter. Two lost controllers used to excuse four round trips, and a waived generation. They now excuse the time that both are away, or five minutes with a standby,
unless a machine's copy of the release may be gone too. And it reads the ground's history, which it never did.

## Why status can go back
Let one replica be killed, and the other two go on, and then get disks from that moment. The three are then exactly as if all had been killed at once.
A ground that showed no older status in the first run would show none after any power cut, until reports came, which from Mars is hours.

## Who the keepers are
The checker first worked the roster out from the faults, in two passes, with silent keepers dropped early and late. With the old excuse gone, 4 of 45,000 seeds showed rosters that neither pass had.
In each, a fault struck within a second of a change, and the ground rightly declared. More passes would each have widened the excuse. So the lab now witnesses the rosters,
and the checker only counts. That alone would let a cluster excuse itself by keeping dead keepers, or by taking none back, and both are now findings.

## What the stricter checker found
Drawing ops that the ground loses failed 5 of the first 247 such cases.

| Seen | Cause | Change |
|---|---|---|
| A deploy was never delivered | A lost intent waited under its number, for a release that nobody had | The newer intent replaces it, and reports name what waits by hash |
| `history` said that a deploy ran, which had not | The lost intent's outcome had only a number | Outcomes carry the hash |
| By reading: a generation that ran could be called superseded | The ground confirmed its outcome, and forgot both | A report says which receipt it has acted on |
| Purged data survived | One flipped bit in its tag, with the agent's state lost too | The tag says its number three times |
| A rollout stopped the only instance that had restarted | It was not healthy yet, and came first | Idle machines go first |
| Two sound controllers had no leader for as long as the third's disk was full | It had begun an epoch, could not store that, and so reported nothing. They waited for it | It says that it is absent |
| A cluster waited for good, with every disk empty and the ground's last keepers gone | The ground could not declare, and the crew was refused | The override uses the ground's floors |
| An extra replica stayed for an hour | The rollout had lost its release, and stopped no spare until it ended | Any beyond the count are stopped |
| Purged data survived an override (seed 50005470) | The keepers that knew of the purge were given up. The ground had seen it done, so the next deploy did not name it, and started on a machine that had been away | Every intent names the last purge seen done. Sending it again as a removal was rejected: below a floor, that would stop a newer release |
| A deploy was never delivered (seed 50003885) | The ground lost a term with two disks, and gave a new shipment the stamp of a lost one. The cluster kept the old, and its inventory seemed to confirm the new | The ground skips a stamp that the site has shown, and a confirmation must list the patches. [One that lists them as unasked pieces](bugs/a-shipment-got-a-lost-ones-stamp.md) is none |
| A cluster was never shown again after the ground was vouched for (seed 60001382) | A relay dropped the one receipt that told of the new epoch, so the ground ignored every report | Such a report has the receipt sent again |
| A cluster was never shown (seed 60046013) | A relay held a report with a higher stamp, signed with a key since replaced. The ground refused it, and the cluster could not verify it to move past it | A relay drops a notice that no longer verifies, when it would outrank one that does |

In seed 50058300 the crew overrode with three empty controllers and one machine that had been dropped hours before. An older generation started and its hook ran again, as the limits say.
The checker had no allowance for that. It now has one, only if every keeper was silent or emptied, and until one is back. Refusing such an override until the ground answers was not built: the crew would wait a round trip.

Two findings were the checker's own. In that seed, it took the older start that an override permits as proof that the removal had never happened.
In seed 50008419 two ground disks went back while the third replica was off. The checker counted it away only from that power cut, though it had been waiting for a frozen peer since an earlier restart.

In seeds 60013255 and 60054396 a bit flipped in the one machine's copy of a release, and then all three controllers were wiped. No whole copy was left, so the app stayed down until the ground sent one.
The checker allows that wait when a machine loses its disk, but was never told of such a flip. The lab now records it, and it counts as a lost copy if it fell before the controllers were back.

Seed 60021471 was the checker's too. A deploy was committed and sent, and two old disks lost it before its operator had an answer. The retry got another number, and a later op got the lost one.
History said that this op had failed, as the limits promise. The checker knew lost intents only by their answers. It now also knows one by the first start of its release.

**Seed 60046490**, since [mended](bugs/override-gave-up-too-much.md). An emptied controller was split from the other two, which were up and had their disks. The crew's override reached it first, and it took it, with one machine that had been dropped hours before.
That machine started generation 1 after 3. The limit of an override covers this in its words, since those two were silent to that controller. But either would have taken the override and forgotten nothing, so the checker was left strict.
A fix would have the command ask every controller first and choose the one that reaches most keepers, or have machines say which controllers they hear.

## A hook that runs nowhere
After every keeper is emptied, the ground's floor covers all that was saved before the cluster's request arrived. A generation saved just after the loss is covered too, and its hook never runs.

No system without clocks can do better. Take a generation that leaves the ground before the request arrives. In one run it arrives, its hook runs, the disks are lost, and a relay holds the request back.
In another the disks are lost first, and the relay holds back the request and that intent. It replays the intent in both. The ground and the emptied cluster see the same messages in the same order,
so running the hook in the second runs it twice in the first.

| Option | Verdict |
|---|---|
| Compare how long the cluster has been up with how long ago the ground saved | Sound only if no clock ever stands still. A suspended ground would run a hook twice, and no promise may rest on a clock |
| Leave out what has not yet left the ground | It needs a commit before each first transmission, and gains little: a request arrives in a contact, in which the ground has already sent |
| Fail such a generation in spite of `onUnknown: continue` | That setting is the user's answer to this very doubt |
| Leave out a wave that could never have opened | Built |
| Ask after 30 s, not 10 minutes, if nobody is silent | Built |
