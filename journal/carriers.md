# Carriers

**The problem.** Up to 2,000 sites share one satellite carrier or one allowance, and each link acted as if it had its own. A release to all offered the carrier 2,000 times a link's rate, spare copies included.

All figures are simulated: one urgent release of 1 MB to 2,000 sites of one computer, on 45 Mbit/s, with 0.5% loss. Bearers have 2 to 10 Mbit/s and a round trip of 0.6 s, and contacts 4 Mbit/s and 2 s. Each is one run. The 2,021 MB of pieces need **359 s**.

| Hub and links | Last site | Times the need | Half | Carrier busy | Beyond its rate |
|---|--:|--:|--:|--:|--:|
| The ground, bearers | 406 s | 1.13 | 325 s | 402 s | 0 |
| A relay, bearers | 409 s | 1.14 | 329 s | 403 s | 0 |
| A relay, contacts | 416 s | 1.16 | 205 s | 409 s | 0 |

The carrier's busy time covers the whole run, so it includes a few seconds of keepalives. It was at least 97% used while work waited. So the time is all sending, and the last are last by their turn. What is left is bytes: headers are 5.5%. On bearers, repeats are 5.5% more, which seem to be from a new flow's first guess of its rate; that was not traced. On contacts, parity is 8%. Idle repair of urgent work took 5% more until it was put behind other sites' work, which took that row from 432 s. The rows with bearers were run before that, and before the rule against starving was mended; neither applies to them.

## The rate

The hub has one line for each class, and calls each way's own sender in turn (`link/carrier.go`). Repair, congestion control and custody are as they were.

| Order within a class | 200 sites, 2 MB each: mean, last | |
|---|---|---|
| Turns of 256 kB | 1.3 and 1.3 to 1.4 minutes | Everybody ends last |
| By the time that the job would end under equal shares | Not run. With 2,000 on contacts, 3.5 and 6.9 | Chosen. A small job passes, and none waits longer than before |

On bearers the mean is still 0.7 of the last, since a window that starts small lets hundreds of sites send at once.

- **A fixed share for each site** was not built. It leaves the carrier idle whenever few have work.
- **The first rule against starving** never paid its debt, so routine work passed urgent work for good: 662 s, where it is now under 45. The test of urgent work found that.
- **Equal shares were first reckoned among those still waiting.** As sites finished, that clock ran ahead of the others' tickets, and a small job waited behind them all: 367 s, where it is now 5. It now counts those that have had their turn.
- **A way that ends its turn says that it is idle.** Otherwise its site would call every second or two until the next.

## Bookings

Sites that the ground reaches directly are each a region of their own, so no booking sees a whole carrier. Joining them would book 2,000 sites for each piece of news. Instead `fleet.Crowd` sorts all waiting jobs as the hub does, at most every three seconds, and a job may take its link's windows only once the bytes ahead of it have gone. Equal jobs each count all the others, so their forecast is the last one's.

That alone would have queued nothing if the last one's turn fell after the window. So an open contact queues such work anyway.

## The budget

A bearer's count is strict because both ends store it before a byte is spent. The hub is party to every credit, so it can keep a sum strictly too. Each bearer has a limit as before, which begins as its own part and grows by loans (`link/pool.go`). No new message was needed.

| Tried, with 8 sites that each need 9.7 MB of 60 | Whole on the first day, after three changes of leader |
|---|--:|
| A new leader knows only what was used | 3 |
| It lends again what the sites say they had | 3, probably since the second leader overwrote that |
| Work that has begun borrows first, and may take the last twentieth | At least 4, which the test demands. With no fault, 5 |

With 40 sites that each need 10.8 MB of 300 a day, 25 and 26 had it whole at once, with a relay and the ground as hub, and the rest the next day. They were billed 287 and 291 MB. That was before the last twentieth was held back.

**Strictness when the hub loses every disk** would need word from every site before any loan, and one ship in port would then stop the fleet. Each site instead stores the sum as of its last credit, and the hub waits 35 s for them. The manual states what that leaves.

In the fault run (seed 148008, 162 faults), two sites were billed 10.9 MB of 12, and no two seconds passed the rate.

## On real processes, by a stranger

Six sites of one computer shared 500 kB/s and 45 MB a month, and wanted over 60 MB of bulk work, with urgent releases of 200 kB among it. The ground was the hub. Its leader was killed, the next paused for 12 s, and then all three restarted. Every IP packet was captured, on a busy computer with no delay or loss. Each row is one run.

| Program | Captured | Most of the rate in 1 s, and in 10 s | Deepest queue at that rate | An urgent release to all six, whose bytes need 2.4 s |
|---|--:|--:|--:|---|
| As it was | 27.3 MB | 1.00, 0.98 | 0.09 s | 5 to 12 s |
| As it was, with more urgent work at the end | 25.5 MB | 1.04, 0.98 | 0.06 s | 5 and 8 s. **After the restart, none came** |
| Mended, with the same | 38.9 MB, counted as 41.7 | 1.03, 0.98 | 0.07 s | 5 to 13 s, until the budget was lent |

The budget was never passed. The rate holds over a queue of a tenth of a second: a single second may have 4% more, and a tenth 65% more.

**A restarted hub counted the budget twice.** Each bearer stores the carrier's sum. The first that was loaded made the others' bytes unknown, and loading their counts did not lower that, since a new account did not count as unheard. With 27.6 MB used of 45, the hub lent nothing for the rest of the month, not even for urgent work. The tests only asked that the budget is kept, and that work which had begun ends. `TestAHubThatRestartsCountsNoByteOfACarriersBudgetTwice` deploys after the restart.

## Left out

- A contact names no carrier in the plan. Its site does, in the fleet file, where one check sees the hub and all its sites.
- One carrier has one hub, and its rate bounds only what that sends.
- Seeds with a running copy of a relay draw no carriers. Seed 59000054 showed that two copies each send at the full rate.
