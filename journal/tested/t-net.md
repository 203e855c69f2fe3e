# Testing IP links, plans, the console and the audit

All on real processes, one run each, on a machine with a load of 100 to 230. The bearer carries 500 kB/s with a round trip of 50 ms, so 6 MB takes about 12 s.

## Wrong, and fixed

| Seen | Brought by | Fix |
|---|---|---|
| A ship's leader behind NAT stops hearing the shore. Nothing had arrived after 400 s, since its siblings hear nothing either and so cannot find it deaf | NAT is new | A cluster's leader that hears nobody for two minutes gives the others a turn, as with a gateway. The release then took 157 s |
| A link that sends copies, as to 25c844c, never found a rate above the plan's. Its gauges counted each datagram's time three times, and its bytes once | Pacing the copies | Count both alike. In the emulator it used 25% of the link, and now over 80%. 1.5 MB late in a real run took 33 s, and now 7 s |
| After `--merge --epoch TOMORROW`, an edit of the whole plan was saved a day late | `--merge` | Relative times then need `--epoch`. Keeping the first epoch would have shifted an edit of the merged file instead |
| Next week's file, on a link that is open now, was dated now and "too late" for every site | Keeping earlier contacts | A link changes from the first start or end that only one plan has |
| After a restore in place, `contacts get` gave the backup's plan. Applied back, it said that nothing changes, and replaced the sites' newer plan | `contacts get` | Both now say so |
| A drain's or retirement's answer named every stateful app to a viewer of one | Partly the naming of data | The list is cut for each caller |
| A halted wave named its canaries to a viewer of another cluster, in status, history and alerts | Older | They are counted |
| Shared cargo was hidden from a viewer of the cluster that it was not booked for | Older | Sharing is worked out first, and cut afterwards |
| A pause by label was audited for all of its generation's clusters | Making pauses searchable | The proposer resolves the labels |

## Held
- Leaders killed in mid-transfer behind NAT, at each end twice and at both at once: 12 to 19 s. Frozen for 8 s: 13 to 24 s. Cut off from their siblings: 12 to 19 s. A deaf leader ashore: 59 s.
- Two ships behind one NAT and one relay, with the relay restarted across a change of address, the relay wiped, and a ship's controllers wiped.
- 25c844c at either end at level 2, replaced by hand in mid-transfer, and put back.
- Loss of 10% and 30% (14 and 21 s), an outage of 70 s, and either direction cut.
- Plans cut and merged in mid-transfer, endless contacts, HDTN's form, and `contacts get` applied back. A moved ground kept the newer plan through restarts and a wiped relay.
- TCPCL through a proxy that ended each session after eight acknowledgements: 8 MB arrived, and each reason was logged.
- In Chromium: a dead machine that is retired, an agent of 25c844c, a required generation that is paused or never healthy, and searches of the audit as a viewer.

## Left
- A ground behind NAT does not replace a deaf leader, since it would otherwise change leaders whenever its only neighbour is off. The manual says so.
- A dead bearer is sent to at the plan's rate: 14 MB in 70 s, with 4 MB left to deliver. Budgets should bound that.
- A relay that was wiped after a restore in place still had the backup's plan after 22 minutes of fleet time, though its cluster had the newer one. Deploys went on. I did not trace it. *On the rig it later mended itself after 53 minutes: on an open link, a charter is repeated only hourly.*
- Queue dates an open second hop from now, though its cargo reaches the relay weeks later. The apps' own times are right. *Fixed since: a load has its booked times.*
- A deployer that selects by label is told the name of a cluster on which it is refused.
- Not tried on real processes: an upgrade over the links, and a repeating plan.

## Second reading
`TestAViewerSeesOnlyWhatItsRolesCover` counted the clusters of one entry, and now checks each entry's app and cluster. `TestConsoleReinstallsARemovedAppOnlyWhenToldTo` never submitted its dialog, and now does.
The other changed tests are as strict as before, or follow a rule that rightly changed. The deleted test of a warning for level 1 went with that warning.
