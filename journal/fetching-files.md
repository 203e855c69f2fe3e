# Fetching a file

An operator wants a dump or a core file from a cluster. It must survive lost contacts and changes of leader, and must not hold up reports. Pieces, which do all that, only flow away from the ground: shipments, inventories and bookings are all keyed by the cluster that they are for.

## The first design, and why it went

Commit 2f123e2 made each 64 KiB of the gzipped file an ordinary notice at bulk priority. That needed almost no new code, and had three faults. Relays keep notices in memory and outside their storage, so a file could hold only 4 MiB, which is no database's dump. The bytes went through the ground's log, and so into every backup, where a purge could not reach them. And a new leader read the file again, so a dump that had been rewritten started over.

| Option | Verdict |
|---|---|
| Notices, with a window that the ground's receipts open | Not built. It bounds a relay, but moves one window for each round trip: at 16 MiB and six hours, a GiB takes 16 days |
| Pieces towards the ground | Not built. It needs shipments from clusters and bookings in both directions, to schedule traffic that only ever takes what is left over |
| The file as a release in the ground's chunk store | Not built. That store keeps nothing of a release that is not whole, and a dump there could be deployed by its id |
| Parts that go hop by hop under custody, a snapshot on the machine, and a blob store on each replica | Chosen |

## What holds it together

The machine's snapshot is the only copy that counts until two ground replicas have all of it. That one rule lets everything between be careless. A relay drops parts whenever a piece needs the room, a ground replica need not replicate a part before it confirms it, and the cluster simply sends again what has not shown in a receipt after a round trip without progress.

A part is signed and encrypted as a notice, but has a bundle service of its own, so that a relay of release 7496711 never floods it. It goes to the first neighbour that takes custody. A relay keeps it on disk, in at most a quarter of its room. The leader holds 128 parts, 16 MiB, that no neighbour has yet accepted. So the pace is set by the first hop's round trip, which to an orbiter is seconds. A cluster that talks straight to a distant ground moves only those 16 MiB in each round trip; keeping unaccepted parts on the controller's disk would mend that. A shortcut did not: taking the oldest part for accepted once 96 were on the air. It also cancels that part's repair on the link, so each loss waits for the end-to-end resend. In one simulated run (40 MB, 20 minutes one way, 10% loss, an hourly contact good for 60 MB) the file took 3 h 52 min with it and 2 h 52 min without, and it was never committed.

An operator who fetches a last dump and purges the app in one breath should not lose both. At first the ground's copy went when the cluster reported the purge, which was no protection: that report is urgent, and overtakes the file. Making the cluster wait was rejected, since the purge can arrive before the fetch. So the ground refuses a purge while a fetch is unanswered. That alone would still lose a file that had come and not been downloaded, so a purge no longer touches the ground's copies. They expire, or are discarded.

## Measurements

Simulated, one seed, by `go test ./internal/lab/sim -run 'AFile|ItsSnapshot' -v`: 3 MB through one relay, 10% loss, one contact an hour on each hop, each good for 0.9 MB. The second figure is what the cluster sent, in sizes of the file.

| | First design | Now |
|---|---|---|
| No fault | 7 h 06, 1.25 | 6 h 08, 1.25 |
| The cluster's leader killed twice | 7 h 08, 1.76 | 6 h 10, 1.45 |
| The relay killed twice | | 7 h 07, 1.58 |
| The relay's disk wiped | | 11 h 13, 1.72 |
| A relay of 2 MB | | 12 h 07, 3.12 |

A deploy made meanwhile was shown as running at 2 h 04, with the fetch and without.

On nine real processes at speed 60, with 2% loss and contacts of 60 MB: a tar of 734 MB of shared libraries, 240 MB after gzip, came whole in six contacts. On the way all three controllers were killed at once, then the relay, then all three ground replicas, then the agent. The peaks of resident memory were 94 MiB on the leading controller, 80 on the relay, 66 on the ground and 37 on the agent, from 30 to 46 before. The relay's disk peaked at 84 MiB of its 400 MB.

## Wrong guesses

- I had expected notices' retries to need no change. Both assume that a notice is tiny. One repeated parts just before their signals landed, which sent 2.21 times the file. Later the link's own word that a part was lost queued a second copy beside the repeat, which was 1.72 against 1.58 with the relay killed.
- A restarted relay sent again what the ground had, since the signals were for its last incarnation. It now reads the receipts that pass through it, which saved a contact.
- I had a new leader learn from the ground's receipt which machine held the snapshot. Every simulated test passed. On real processes the new leader had no receipt yet, had not yet heard from that machine, and refused a fetch that was a fifth done. The machine is now in the cluster's log before it is asked.

A drawn case (20007562) showed that custody cannot be relied on to end. Its relay had a downlink to the ground and no uplink from it. The ground routes no signals, and the cluster's receipts took another way, so the relay kept every part for good and refused the copy that was signed with a newer key. Such a relay now sends a part once and forgets it when it would repeat it. Simulated, 3 MB through such a relay of 4 MB: never whole before, 11 h 10 min with one sending, and 17 h 10 min with two.

Two more drawn cases each found a step that was tried only once. In 50002272 a part that no neighbour had accepted kept the signature of a key that was then replaced, and was offered for good. The resend now signs those anew too. In 50008962 the ground's leader pulled a part onto a full disk, struck it from what it knew the other replica to hold, and was never told again, so the file never counted as being on two disks. A replica now repeats its offer ten minutes after the last pull. In 50017863 the checker was wrong: it awaited the answer to a request that a restore from an older backup had erased. It now excuses a request that was saved between the backup and the loss, and that the ground no longer has.
