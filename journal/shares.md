# Each site holds its share of the charter

## The problem
The charter was one signed value, flooded to everyone ahead of all else. With 500 ships, one new contact cost each of them 966 kB, and a rollback waited 66 s behind it. `init` wrote the whole plan for every controller: 2.4 GB for 400 sites. Those figures are from `shared/designs`, measured on 25c844c.

## What a site needs
Relays that have links to each other form a backbone. A cluster needs its own links and those of the backbones that it touches. A relay needs all that its backbone's clusters do. That is everything that a node's routes and bookings read before, so no rule of delivery changed.

Two things needed more than links:
- **Waves.** A canary signs its success for a follower, so each needs the other's key. Clusters of one backbone know each other up to 128. Past that the ground opens the waves, as it always could. Sending the canary's record with the success was rejected, since a replaced key could then bring its own.
- **Gateways** have no introductions. So every site knows every relay, up to 16. Knowing 40 would by itself have doubled what `init` writes for a site.

If all relays are linked, every relay still holds everything.

## What travels
| Option | Why not |
|---|---|
| An entry for each pair and week, signed once, as the design proposed | Not built. Relays would have to know whom each entry concerns. It needs tombstones, and after a change of leader the ground cannot tell which entries a site has unless the inventory lists thousands |
| A base and one cumulative difference | Not built. After a week of daily changes, one more contact costs the whole week again |
| A chain of differences | Not built. It needs ordering, rebasing and collection at every relay |
| Versions alone, with no hash | An installed share has no version that says what is in it |
| One slice for each half, from the state that the site last showed (kept) | |

An inventory has 8 bytes of the hash of each half. The ground offers a slice for as long as that differs from what the site should have. The slice replaces every part that has changed since, even one that has changed back, so it is right for any state that the site has reached unheard. The ground keeps 64 steps for each site, in memory only: without them a site that is behind gets its whole share, and one that is not gets nothing.

Members and plan are separate halves. Keys can then go first and contacts behind intents, and a restored ground can send its new addresses without its old plan.

`contacts apply` used to drop every past contact, which would have been news to everyone. A hash that leaves out the past would depend on two clocks. So a link whose coming contacts are unchanged keeps its past ones.

A fleet's first change is confirmed to every site with a small slice of members: 1.6 kB on the wire with its copies, once. Nobody has signed what a site was installed with.

Release 2.0 gets the whole charter, as before, and only the way to such a site carries it. A charter cut down for one site was rejected: 2.0 floods any charter, and a relay would have adopted it.

## A restored ground
A site applies differences, so it has no signed copy of its plan to give back. But each slice signs the hash of its result. The site returns its plan with that slice, and the ground takes each link from the end with the later version. Until a site has answered, the ground's slices for it carry the backup's version, which it ignores. This replaces the forwarding of whole charters, and works in place too.

## Wrong guesses
- **"A site that has lost its share will say so."** We saw the case while designing, and waved it off, since a real node keeps its newest charter beside `node.yaml`. Four of 600 drawn seeds stranded a cluster: it fell back to an installed plan that had run out, and so could not be heard. A tester found the same by reinstalling controllers. Now a site that has missed two contacts is sent its whole share unasked. That took 112 minutes on an open link, where 2.0 took 18. With an unanswered call as a second trigger it takes 17.
- **"A restored ground can ask."** It has no route to a relay that its backup lacks. A site whose calls the ground does not answer now sends its plan unasked.
- **`PlanAsOf` is cheap.** It decoded the plan. Called for each inventory, it took 99% of the ground's loop at 1,000 sites. No small test showed it.
- **An inventory may show a share as soon as it is adopted.** The simulator's new rule, that a site which is not listed as behind has the ground's contacts, failed in 1 of 2,000 seeds. A relay lost power between its inventory and the sync.

## Results
One run of each case of `shared/cases/scale`, on a machine with a load of 60 to 90 on 32 cores.

| | Now |
|---|---|
| Bytes to a ship when another gets a contact | 63 in 8 s, all of it upkeep |
| A rollback over 256 kbit/s, before and just after a change to 99,022 contacts | 2.5 s; 2.5 s |
| What `init` writes for a site, among 40 and among 400 | 29 kB; 28 kB |
| Payload for each roaming site, among 40 and among 240 | 35 kB; 35 kB |
| `init` for 2,000 sites and 496,154 contacts; again with one quota changed | 143 MB in 14 s; 7.9 s, and no node's files but the ground's |

**Missed:** applying 496,154 contacts took 8 to 11 s, with no election, against a goal of 3. Three replicas and the client shared four cores under a load of 120 to 320. Of the replicas' processor time, 17% was the API's check of the base64 against a pattern, which is now skipped. Parsing is 18%, JSON 10% and decoding the plan on three replicas 7%. We did not time it again. Sending the file as the body, and not inside JSON, is the next step. A second `init` also misses its 2 s.

## Two known bugs
- **A key that is not yet applied.** `init` cannot know which keys are in force, but the ground can see that a share differs, even at version 1. A site that signs with the wrong key cannot be heard, so its relay names it. See [that bug](bugs/node-installed-with-an-unapplied-key.md).
- **A forgotten recall.** It needs no memory: an inventory that lists a patch, and is ten minutes older than the first job to want it, must be from before a recall.
