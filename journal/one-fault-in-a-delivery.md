# What one fault costs a delivery

## The method
`lab sim` delivered an urgent first install of 100 MB, over open links of 100 Mbit/s and a last hop of 40. One node was out for 5 s, at each fourth second of the delivery in turn. A cell has the worst of the extra seconds until the ground showed the release. With no fault that took 27 to 31 s. The least that a relay's fault can cost is those 5 s, and for a lost disk a round trip more.

| Fault | Before | After |
|---|--:|--:|
| The ground's leader is killed, wiped, put back or frozen | 3 | The same |
| The site's leader likewise | 1 | The same |
| The only relay is wiped, with 400 MB | 92 | Not run again; 9 with 100 MB |
| The second of two relays is killed, with 1 s of delay on each hop | 25 | 7 |
| The same relay is wiped | 27 | 12 |
| The only relay's disk is full | 122 | About 2, at the one moment that was run again |
| A piece on its disk is damaged | 58 | The same |
| A machine is killed, wiped, frozen or cut off | 4 | The same |

## Three causes
**A wiped relay waited 90 s for its shipment.** A signal accepts a notice up to 30 s late, so the sender still had the intent and the shipment under way. A restart ended only the flights of pieces, and offered again only the notices that had been accepted. These fell between, and waited for their repeat. The relay held the pieces, and knew of nobody who wanted them. A restart now ends every flight that had arrived (`TestARelayThatRestartsInAFastTransferIsSentWhatItLostAtOnce`).

**A restarted relay sent everything since the last signal again.** The site saw the new series and hurried its inventory, but on a route that is not quick, two inventories are 45 s apart. That one now waits 2 s at most (`TestARestartedRelaySoonHearsWhatItsClusterHas`). More frequent signals would also have bounded the loss, at a cost to every link at all times.

**A refusal stopped the link for two minutes.** On a free link the first pause is now 2 s and four round trips, and doubles while refusals follow each other (`TestADiskThatWasFullForSecondsCostsSeconds`). One seed of `relay-full`, whose relays stay full, had a mean lateness of 33.0 minutes against 32.6, and 0.3% more bytes. Other work lay between those two builds.

## What is left
A piece that is damaged within 20 s of its arrival waits for the relay's next inventory but one, since its sender takes the first to be from before it landed.

With 20 s of delay on each hop, a relay's restart costs up to 43 s, and a wipe 64. What was on its way meanwhile is lost, and asking for it takes the round trip of 40.
