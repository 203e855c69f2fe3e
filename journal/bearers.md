# Bearers, budgets and TLS

## The problem
A peer had one address and one pace. With a dead bearer beside a live one, 25c844c had not moved an urgent release after 40 minutes, named a silent relay after 2.5 hours, delivered nothing where UDP was blocked, and could cap no spending.

## Several ways under one peer
| Option | Why not, or why |
|---|---|
| One stream that moves between addresses | Sequence numbers, loss and the window would mix two paths, and free bearers could not add up. Not built |
| One `link.Layer` for each bearer, under a multiplexer | Each would elect its own clock. Not built |
| **One `peer` for each bearer, under a `trunk`** | Each has its own incarnation, address, window and loss, with almost no change to the sender or receiver. Custody sees one contact |

A datagram names its bearer by two bytes of the name's CRC, not by its position. The two ends' charters differ for a while after each `fleet apply`, and a position would count bytes against the wrong bearer meanwhile.

The charter that changes the bearers must itself cross. So a hub answers on a bearer that it does not know, for notices only, and the planned link stays in use while the peer speaks on it and on no bearer. I first meant to drop the planned link at once, which would have cut off every site that was given its first bearer.

To routing, a bearer is a contact that never closes (`Plan.WithBearers`). The scheduler then closes that edge for each job that no live bearer would take.

## Who knows that there is a free way
A relay cannot: it does not know how the ground's own links fare. If it guessed, a relay with a paid last hop would keep for good the routine pieces that the ground had sent it after a day's outage. So the ground decides, and each shipment says so (`FreeFor`).

## Budgets
The proposal split a budget between the directions, and had each sender reserve 1% on its own disk. A fixed split wastes the idle direction's part, and a sender's own disk is no help to the next leader, which has another. So each end asks the other for credit, out of one pool, and both store the count. A grant is at most half of what is left, which makes two crossing grants safe with no refusals.

`TestNoBudgetIsPassedThroughCrashesAndLostDisks` restarts an end about a hundred times in 30 hours, with budgets from 1 MB. What it found, in order:

| Change | Seeds over budget | Worst |
|---|---|---|
| Credit alone, with two in three of one end's restarts on an empty disk | 22 of 60 | 196% |
| Debts for calls stored, a slow start for a node in debt, and at most eight losses of disks | at least 35 of 600 | 191% |
| Followers sync the count. They had only written it, so two new leaders at once had both lost it | at least 7 of 1,000 | 104% |
| The hub always answers. It had fallen silent at its limit, so a site with an empty disk never learned to stop. Calls that a router may put on another bearer are paced by that one's debt | 0 of 5,000 | |

The second row also weakened the test, and no design can avoid that: a node with an empty disk must call before it knows anything, so unlimited losses cost unlimited bytes. The manual states the limit.

The first version of the hub's own backstop was a wrong guess. It looked like the safe side, and was the cause of the last failures.

## Calls after a short outage
A tester's ship stayed away for over 18 minutes after 11 s without its ground. A bearer that the router is not using holds no credit, and is charged for every call in vain on its fellows. So it passed `firstCalls` within seconds, and all calls then went at 3% of its budget.

Each replica now has savings (`link/savings.go`): 0.25% of the budget, from 7 to 48 kB, which refill at that 3% and are stored with the debt. While they last, the pause is as long as the silence, and at least 20 s. An empty disk has none until it has heard the hub, and `reckon` adds three replicas' savings for each new leader at the site. That is the price: 21 to 144 kB more is counted at each such change.

The time from an outage's end until a restarted ground has the ship again. Simulated, with two routed bearers, and the worst of ten phases of the keepalive:

| Budget a month | Outage of 11 s | 1 min | 5 min | 1 h |
|---|--:|--:|--:|--:|
| 50 MB, before | 40 min | 39 min | 35 min | 31 min |
| 50 MB, now | 18 s | 38 s | 50 s | 23 min |
| 3 MB, before | 11 h | 11 h | 11 h | 10 h |
| 3 MB, now | 18 s | 38 s | 50 s | 10 h |
| 1 MB, before | over 24 h | over 24 h | over 24 h | over 24 h |
| 1 MB, now | 18 s | 38 s | 50 s | over 24 h |

One bearer with `via` was never slow, since it calls on its credit: 14 s, 40 s and 61 s, before and after. The 5-minute column is lucky in its phase, since doubling can cost as long as the outage.

| Tried | Result |
|---|---|
| Pauses that grow with the debt, which needs no clock | Not built. A bearer that the router never chooses never pays its debt, so each outage would be slower than the last |
| Savings in memory, for a process that was once answered | Not built. A leader that nobody answers gives way after two minutes, and the next would have none |
| Savings, with a first pause of 10 s | 3 MB ran out within 5 minutes, and then waited 22 h, twice as long as before |
| Counting a call's cost without its fellows' calls | 11 h again. They had been counted twice, in `callCost` and as callers. Four weeks on a deaf bearer now take 3.3% of 50 MB with the echoes, and took 1.7% |
| Pauses that stretch once half of the savings are gone | Still 11 h, and an outage of 100 s cost 189 s in place of 71. Taken out |
| A first pause of 20 s | 3 MB outlasts 5 minutes. An outage of 11 s costs 18 s in place of 14 |
| A floor of 7 kB | 1 MB outlasts 5 minutes, where it had not outlasted one |

`BUDGETS=1000` passes unchanged, with 98.2% at worst. A spent budget has no savings, so a site still hears of `links spend` only at its next slow call. None of this was timed on real processes, where a TLS dial may cost more than the emulator's.

## A dead planned link
It cannot stop sending, since only the way back may have failed. Urgent work keeps the plan's rate, and the rest gets an eighth. Its edge gets a toll of 12 hours, so any other route wins, and its pieces are taken back if there is another neighbour.

## TLS
A tunnel's far end is just another address, so challenges, the window and budgets needed no second form. Two rules were needed to keep the ends from drawing each other back into it. A tunnel never displaces a UDP address that was proved in the last three seconds. And a call over UDP is echoed over UDP alone: the copy through the tunnel came first, made the real one a replay, and the link never returned.

The ground's first TCP port already serves its replicas. They always ask for one server name, so the first TLS record tells the two apart, and no new port is needed. The kernel's own count (`TCP_INFO`) charges a budget for TCP's repeats and acknowledgements.

## The status budget
The 45 s between reports is now 0.2% of the slowest hop of the whole route, and at least 0.4 s, if that route is open, quick and free. The first hop alone would not do: a relay aboard is on a LAN. Twelve deploys in a row were each shown after 2 s, where the ninth took up to 45 s.

## The standby that missed its deadline
The simulator's leader did not pass datagrams on to its siblings, as the real one does. That case fails under 19 of 40 seeds without the passing on, and under none with it.

## On real processes
`docs/figures.md` has the table. What it showed that the simulator had not:

- **A bearer with a budget never went back to UDP** in 200 s. I had paced those probes like unanswered calls, to one in 12 minutes for 30 MB a month. They cost less than the tunnel's own keepalives, so they are no longer paced.
- **88 kbit/s cost 1.34 times the release.** A bearer's first guess is 1 Mbit/s, and the first window is lost in the queue. A bearer that is counted now starts with ten datagrams, and any bearer starts again from its last rate. That gives 1.13 in the simulator, and was not measured again on real processes. A free one keeps the bold guess.
- The count was never below the emulator's: 26.6 MB against 25.3 MB, after TLS, a change of address and a restart of all six replicas.

Rates above 10 Mbit/s were not measured there, since this kernel has no netem and the rig's bearer is a Python loop.

## Bulk under a shallow buffer
A buffer of under 20 ms shows no queue, so its drops passed for weather. But weather falls at any delay, and drops only at a full buffer. `congestion/shallow.go` compares the loss under 3 ms of queue with that above it, and then has bulk treat a quarter of the buffer as a queue. Simulated at 20 Mbit/s and 50 ms, one seed each:

| | A download keeps, with 20 ms | With 10 ms | Bulk alone, on a route that changes every 15 s |
|---|--:|--:|--:|
| Before | 5% | 10% | 94% |
| Comparing the losses | 92% | 69% | 58% |
| And taking a delay that is steady for a second as a new route | 92% | 70% | 91% |

It costs bulk alone 4 to 6 points at 10% loss with a 20 ms buffer. It does nothing at 5 Mbit/s and 600 ms, where I did not trace why.

For slow links I tried discounting a datagram's crossing by the path's peak rate in place of bulk's own. The download rose from 35% to 50% at 256 kbit/s and stayed at 12% at 88 kbit/s, while bulk fell to 2% at 10 Mbit/s, so I took it out. My guess is that the download's queue never empties there, and passes for the path's delay.

## Bulk in a small buffer
That guess was wrong. Bulk allowed itself 50 ms and a datagram's crossing, and overlooked another crossing at its own rate: together more than the router held. And a download that backs off empties a small buffer, which bulk took for room. What a download keeps, and in brackets bulk alone with no loss and at 10%, simulated with one seed:

| | 88 kbit/s, 600 ms | 256 kbit/s, 600 ms | 5 Mbit/s, 600 ms, queue 20 ms | 10 Mbit/s, 600 ms |
|---|--:|--:|--:|--:|
| Before | 12 (94, 93) | 24 (94, 92) | 1 (92, 82) | 89 (93, 82) |
| Halve at every second loss, and grow slowly for 20 s | 82 (94, 75) | 81 (89, 72) | 46 (54, 45) | 89 (93, 52) |
| Instead, a quarter of a crossing, at the peak rate | 41 (90, 87) | 72 (94, 92) | 2 (92, 80) | 89 (93, 86) |
| And slow growth for 20 round trips after a loss in a longer queue than bulk makes | 65 (94, 84) | 83 (94, 85) | 45 (88, 79) | 89 (86, 72) |

The last row took bulk's own first overshoot for a rival, so the rule that was kept applies only to small buffers. The download gets 44% of the third link when alone. Bulk pays up to ten points where a tenth of all datagrams is lost.

## Three ways past a budget
- **A router switches under an upload.** The hub could count exactly what arrives from the other bearer's address, but then a copied datagram could spend a budget, and what the bearer dropped is billed too. So the site bounds its flight, and charges it at each stall. 3.7 MB became under 64 kB. With a budget of 50 MB beside it, the free bearer's uploads are held to 330 kB a round trip.
- **A wiped node of release 2.0.** The hub counts for it. An upgrade that does not fit now waits, even if a free bearer would have carried it: waiting can be ended with a command, and a bill cannot.
- **Lost disks.** Learning of a spent budget took a call, a challenge each way, a request and a grant. The hub's echo now carries the count, and a loss costs 424 bytes where it cost 875. What is left is the first call to three replicas and its answer, which a node that knows nothing cannot leave out. So the known bug stays, at 400 losses in place of 200.

## What it costs elsewhere
Six draws each of `day-small` and `drift` gave the same lateness and link bytes before and after the commit that added bearers. Other shapes were not run.

In the simulator, one ship with two bearers, a failover and two releases takes 0.13 s of processor time. Three hundred around one ground take 40 s, with the same lateness.
