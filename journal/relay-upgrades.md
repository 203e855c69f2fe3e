# A relay that has forgotten its upgrades

## The problem
Three directed runs at 7496711 broke a wiped relay. It tried again an upgrade that had failed, and then stayed on the installed program. It waited for
ever for a required upgrade that it had long passed. And a neighbour with an old disk gave it upgrade 1 after it had run 2.
Relays and the ground also had rules of their own for what begins next, and those had already drifted: a deploy that a rollback had undone could still run there.

## Where the memory lives
| Option | Verdict |
|---|---|
| Keepers, as in a cluster | A relay has one disk |
| Its neighbours | They are not trusted, and one of them gave the old upgrade |
| Every intent names the last good release and the last failure | Mends the first two. An old intent is still a whole, signed answer to the third |
| The ground decides, and sends only "run this" | Required and staged upgrades would each wait for a round trip, even on a sound disk |
| A nonce in the relay's status, answered from the ledger | Chosen |

The answer is the one that a cluster gets when every copy is gone (`message.Epoch`), and is worked out from the ledger each time, so the ground stores nothing for it.

Its floor is the subtle part. The newest generation sent would skip required ones, since a trial always ends in a restart and so in a new question. The newest
reported would let the relay go back behind a trial that it never reported. But that same restart means that at most one trial is unknown to the ground. So the
floor is the first unsettled required generation, or else the newest that was ever free to begin. A generation that was paused after it left counts as
free, so a wiped relay stays on the installed program until it is resumed or passed.

A sweep of 20,000 seeds found the hole in that argument once: the ground was restored from a backup older than three trials, and the relay lost its disk before
it could report again. It then tried required upgrade 2 after 4. No floor is right there, since the relay may as well have run none of them. So after a restore it gets
the newest generation as its floor, and still waits for the required one, until an operator waives it. A cluster does the same with a lost hook.
We first did this only for a relay that reports less than it once did, but an old disk that is as old as the backup looks like a relay that made no progress.

A wiped relay may boot 7496711, which asks nothing. The ground therefore offers a relay no generation that has failed, and clears the wait for a required one that
has settled. That program can still be handed an old intent by a neighbour. Only a newer package mends that.

## One set of rules
`cluster.Solo` runs a site's own generations through the controller's `record`: the same `accept`, `obstacle`, `begin` and `finish`. The stored form stays that of
7496711. We meant to store the cluster's value instead, but the old program reads this file while it is on trial for a rollback, and ends the trial if the file is behind.

## Checked
The simulator draws up to four upgrades, some broken or required, with relays wiped or given old disks. The lab keeps its own note of what each relay tried.
The first sweep failed on six seeds, and none was the relay's fault: the lab's administrator did not vouch for a ground that had lost two disks.
