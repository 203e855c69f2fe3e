# An older program sees only its upgrade

## The problem

A wiped node runs its installed package, which may be 2.0, 3.0 or 3.1. Each release had patched one way in which such a program misread its site: a guard for 2.0, then a rule that kept apps with a `restore` from 3.0. Seven known issues (rows 4, 5, 13, 28, 60, 61 and 118) were ways round those patches, and two lost data.

A new format or cipher cannot keep an old program out, since it then cannot read its upgrade either. So at level 4 each way in hides all but the upgrade, in a form that every older release drops in silence. [The ground's answer](one-way-back.md#an-older-programs-answer) has its own entry.

## Each way in

**Intents** go under a new key. Only the last upgrade that ran stays bare, without holds or a calendar. A first version chose the last that had *settled*, which would have made a reinstalled site try a failed program again. That alone stranded a site on real processes: an upgrade had failed, a machine that kept its disk remembered its number, and 3.0 would begin nothing below that. So once an older program has reported, it is also shown each upgrade that the site had begun, and any that no hold, freeze or window restrains. All are bare if the site has no upgrade, or the repeat has failed.

**Requests** could not use a new key. An older program would find a request with ID 0, and answer it. They go as an array, which it cannot decode.

**Reports.** An older leader lists no app, which is just how a site that was put back from an image looks. The ground would have raised `cluster-went-back`, so a report now says which program made it.

**Relays** keep withdrawn notices until a cutoff passes them, and a standing receipt held that cutoff low for good. A raise signs the site's notices again, and waives the hour for which a new leader sends no cutoff.

**Keepers** needed no new key, since values go only to a peer that has spoken, and so has said what it is. The count was the hard part. Three designs:

| Design | Fault |
|---|---|
| Count an older keeper as empty for everything | A site of four keepers with two reinstalled can record nothing, not even the upgrade that would mend it |
| Count it in full, as the prototype did | An older keeper is told that it has caught up, without the apps. Reinstall the keepers one after another, and a look finds nothing and believes it |
| Two counts (chosen) | An asking has one verdict for the site and its upgrade, and one for the other apps |

A disk counts for the second only once a look of this release has filled it. If too few are left for any such look, the keepers record the mark that asks the ground for the rest. The drawn test showed that this first fired whenever a restarted controller had yet to meet one keeper, in 13 of 180 draws. Silent keepers now get ten minutes.

While too many keepers are older, no other app can be recorded. At first the leader began a deploy all the same, and the write that never ended kept crashed instances from restarting. It now begins nothing, and says which nodes it waits for.

**The log.** Other apps' records go inside one that older programs skip, and are stored under keys that they never read. An upgraded controller cannot tell from its disk whether it has skipped any. So each sealed command carries the proposer's count of them. A controller that disagrees drops those records, and copies the leader's. If the leader is the one that is behind, the others take its state, and the keepers and the ground supply the rest, as after a lost log. An exact match at the start of a term was tried on paper first, but an earlier leader's late command would have broken it.

**Agents** neither tell nor obey an older controller about other apps, nor take its orders for their outboxes.

**The crew's command** of 3.0 used to mean `--start-anyway`. It now waits, and the answer names the program that has the flags.

**The ground** cannot hide its ledger from itself. A raise is refused until each of its computers has the new package.

## On real processes

Sites of one and three controllers were installed with 2.0, 3.0 and 3.1, upgraded and raised. Then some of their nodes, or all with the relay, were reinstalled from that package. No older program named an app in its log, and the volume kept its data. On open links the apps were back in 4 to 93 seconds of wall time, at speed 20, on a busy machine.

One set-up is slow afterwards, in four runs of four: a failed upgrade, and three controllers and a machine reinstalled beside a keeper that survives. The ground sends the good program raw, and then keeps its four cores busy with another patch, most likely that program's at the best effort. The next deploy had not arrived after 130 s. From this release's package it arrived at once. The cause was not traced further. The queue has since come to stop a better patch as soon as nothing waits for it, and any unwanted build once its computer is needed. This set-up has not been run again.
