# Replacing a ground replica

## The problem
Moving a replica meant restarting all three, and a dead one left the ground one restart from a vouching until somebody came. Raft's own change of members does not help: a replica that starts must read both its peers, and an old disk would name the wrong two.

## Options
| Option | Verdict |
|---|---|
| `cluster/voters`, as the design proposed | Its value is agreed by the keepers, which the ground lacks. It also ends every session at a change, and so the leader's term |
| Each computer takes the highest revision that it hears of | Two proposers can each leave out the other, and the winner's two stale members are a majority |
| One entry in the log | The old holder and one survivor may have committed entries that the other lacks. One old disk then loses them |
| Two entries: the holder retires, and then the place passes | Chosen. The survivors alone commit the second, so both have everything |
| Two standbys | With five computers, three that were once the group can share only one with the present three. One old disk and one emptied former replica would then found a second ground |

The four rules are in the comment of `platform/seating`. The survivors' session lasts through a change, so replacing a follower costs no election.

## A new computer with an old number
Keys follow a computer's number, so a move makes two computers with one certificate. The LAN admits one of each number, but two peers may admit different ones. So a computer says its address and a number drawn for its disk. One that differs in both from the last, and is not where the configuration says, is kept out until the log names it. Either alone is not enough to refuse: that would break a rolling change from addresses to names, or a wiped disk.

## Releases
They are not in the log. A running replica is not replaced while a survivor lacks more releases than it does. The old holder goes on serving its chunks, even once evicted, and the others ask it last. The command returns only when the new replica lacks none.

## Vouching and backups
A backup has the log's last decision, with another ground's addresses. So a decision counts only in its own epoch, and what a computer has taken up is stored outside the replicated state. After a vouching the leader stamps the seating with the new epoch, so those who were vouched for keep their places. Two of four computers no longer fence the old group if one is empty, so that vouching needs a third.

## The search
`TestRandomReplacementsAreLinearizable` draws replacements by the standby and by new computers, with kills, pauses, partitions, full disks, and two computers of one number connected to different peers. Computers with no place get old or empty disks at any time, and holders one at a time, even during a change. It passed 3,000 seeds. Each rule was then taken out, for 400 seeds:

| Without | Found |
|---|---|
| The old holder's retirement | Two leaders in one term, and two commands at one index |
| Keeping strangers out | Two leaders in one term |
| Syncing before the new holder's session | Nothing |
| Forgetting a log from an earlier tenure | Nothing |
| Checking that a decision follows the last | Nothing |
| Comparing tenures | Nothing |

The last four rest on reasoning alone: each needs two or three faults within a few milliseconds.

The search found one fault of its own. All three replicas took up the second step and lost power before any had synced it. The test went on as if it counted, and kept the old computer away. The product waits there for the old computer, or a vouching, and loses nothing.

On real processes, the fault run's `lost-regions` made 14 changes in 240 s under 1,065 operations, and no promise broke. The ground was three healthy replicas 11.4 to 14.8 s after each of ten losses, of which 10 s is the wait at that clock's speed.

A tester lost nothing either, and found that a computer which was replaced while dead never learnt of it. Its successor had every session, so it waited for ever and answered for its number. The random schedules had let it take a session now and then. It now asks the others over HTTP, and believes only a seating that evicts it.

The tester also found that a replica with 2.0's package, upgraded over the links, would not start again with four addresses in `node.yaml`. A warning was the first answer, but one power cut would stop all three. The fourth address is now stored under `machines`, which 2.0 ignores on the ground.

## Not built
A standby holds no releases in advance, and does not follow upgrades until it has a place.
