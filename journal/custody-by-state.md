# Custody that acts on state

**Problem.** A piece can go missing in many ways: a lost datagram, a lost signal, a failed window, a relay that is wiped, rolled back,
damaged or full, a leader that dies with its queue. An event-driven design needs a message and a timer for each. Each then has its own way
to strand data or to start a storm, and with six hours between windows every mistake is dear.

## Options

| Option | Verdict |
|---|---|
| Signals and timers only, with an inventory after a restart | Not built. It finds no damage or eviction, and a new leader knows nothing |
| One shipment for each app, and a recall message | Not built. A finished want needs a tombstone at every relay, and nobody knows when to drop that |
| One latest-wins shipment for each cluster, one latest-wins stock for each site | Built. What is listed and not held gets sent |

CCSDS signals stay, since they are prompt and tiny. They are now only a shortcut: with every one of them dropped, a test still delivers
150 MB and frees the relay, with nothing sent twice.

The price is bytes, as a shipment is sent whole on each change. It was small enough that we never split it. In `status-flood` a cluster
sent 177 bytes a machine a day, stocks included (simulated, 9098c70).

## Choices that followed
- **A bundle spans one hop.** A piece for ten clusters has no one destination, and a foreign relay must be able to carry it. So the bundle is addressed to the next custodian, and the payload is what is end to end.
- **A piece proves itself.** A hash list in the shipment would be 512 kB for a 4 GB patch, for each cluster, and a piece could not be checked before it came. A Merkle proof is 448 bytes in 256 KiB.
- **All three replicas receive.** The radio hands each datagram to all of them anyway. So custody never touches Raft, and a cluster with no leader loses nothing.
- **The past is booked too.** A relay's news can be hours old. The ground presumes that the contacts since then carried what they should have. Otherwise it would send everything twice while the report was on its way.
- **Silence moves a piece to another route, but never down the same link at full priority.** `ack-loss` loses whole return windows while the forward ones work.

## Mistakes
- Booking searched once for each run of pieces. Selective repeat leaves thousands of runs, and `ack-loss` took 127 s to simulate. Grouping pieces by who holds them took 12 s (23e688e).
- A relay could not evict a patch's cache to take that patch's next piece. A 100 MB patch stopped at 23 MB behind a 30 MB relay. The first test of a full relay found it.
- A stock that brought a cluster its signals over a one-way link was refused as misaddressed, and repeated for ever (drawn seed 1092).
- Unaccepted notices were repeated within "1%" of a contact, counted without the link's own copies. We estimate the true share at 5% of a thin Mars trunk. Counting them took `day-small`'s mean from 30.4 to 29.5 minutes.
- We delayed a cached copy until word of the new want could reach its relay. On 26 scenarios it changed the mean by 0.1 minute or less, so it went.

## Real power loss
Eight virtual machines, one node each, at a commit just after f7e01f4. The power cut drops unsynced writes. A client deployed 600 kB apps for
two minutes. All three ground replicas lost power together three times under that load, and the relay twice. The trunk then closed for
good, so that the ground could resend nothing, and about 25 s later the ground and the relay lost power again. The three controllers lost it
together during the last hop. All 334 saved generations were in the history, and all 334 ran with the right bytes. It was one run.
