# Faults after a lost log or a power cut

Each was found by a drawn seed in the simulator, and has a unit test that fails without its fix.

## A plea that was never answered (seed 3578)
The ground kept 6 offers but remembered 32 pleas as answered. Ten pleas arrived out of order, the live one's offer was pushed out, and its
hourly repeats were ignored for ever. A vouch had once caused the same thing: the memory of an answer outlived the answer.

| Option | Verdict |
|---|---|
| Keep more offers | With 60 the seed passes. But any bound can be overrun, and offers also expire |
| Forget the nonces, and answer unless the offer stands | Not built: a relay could replay seven old pleas in turn, and each would write an audit entry and push out an offer |
| Answer unless the offer stands or the copy is no newer than one already heard | Chosen (741057a). A repeat has a higher stamp, and a replay does not |

A late copy of a dead plea can still cost one spare offer. No controller uses it, since a nonce lives only in memory and only while its plea is sound.
A second answer to a live plea has a later floor and a higher epoch, and the controller keeps the higher.

The first version of this fix and the next changed how a plea is applied, so replicas of mixed versions could have come to differ. A review found the same in
privileged roles and in a charter's count of machines. Now one function, `Command.Novelty`, gives such a command the second format, and no proposer
sends it until all three read that. The proposer decides on a second answer, and the floor is corrected as it is sent, which needs no change to the log.
The price is that the first such command waits while a ground replica is down.

## A floor that counted a superseded generation (seed 4941)
The floor's `Settled` tells controllers to disbelieve machines that remember anything older. It counted superseded steps, which no machine ever
sees settle. So the true last good release was disbelieved, and the next failure left nothing running. The cluster's own `Settled` had always left them out.

## One number with two meanings (seeds 6514 and 1002482)
A slot's generation was both the highest number that the machine had acted under and the generation of its version. A hook raises only the first.
A broken release on trial then looked like the newest: good replicas waited 3.6 hours for it to be proven, and it later restarted under the hook's number.

Two earlier fixes (52017b8, 4afe728) refused that restart while the log showed the hook as running. That was the wrong place: the log may be lost
or may have moved on, and the choice of pioneer did not know of the refusal. The agent now stores and reports `OrderedBy` (5ba57e2), and one function
decides both. The test on the log stays inside it, for older agents and for hooks that ran on another machine.

A displaced only replica stays down until the next generation rolls out or is turned back. Sending it back to its last good release sooner was not built.

## A start that outran its write (seed 1002356)
Power failed 1 ms after a hook started, before the agent's write was durable. One controller that knew was then killed and the other given an old disk,
so the machine restarted under the number before. A hook now raises the number when it is accepted, and every start waits for the slot's write.

That fix made a fault of its own, which the next sweep found (seed 1001170): a hook was accepted between a restart's ask and its permit, and the displaced
version started under the raised number. The agent now voids such a permit and asks again.

Waiting without limit would keep apps down on a full disk, so the wait ends after a second. A machine whose disk is full or stalled can therefore still forget,
and relies on the controllers and the other machines.

## A record that is behind (seed 20909)
After a new epoch the controllers relearned generation 1, while they knew that generation 2's hook had run. The only replica then got an old disk. A shortcut
permitted the record's own version under the record's number, past both rules above, so the machine went back to 1. It now takes the newest number that
the controller has seen. Reading that line showed its twin, which no seed had found: an old log also restarted a displaced version.

## An epoch that came back
In seed 1001477, epoch 3 began on two controllers while the third was cut off. One then got an old disk and the other an empty one, and all three resumed epoch 1.
They had a leader, so they never pleaded, and the ground dropped their reports for good. The case had been taken out of the draw, as beyond the assumptions.
Losing the commits cannot be helped, but staying stuck can.

A controller that hears of a later epoch now counts its group as leaderless, and so pleads. We first had only the machines say so, as they refuse the old leader.
That did not mend the seed: a power cut had made them forget. So the ground also keeps a receipt standing that names the epoch.

With the case drawn again, 2 of 6,000 wide seeds lose commits in this way within one epoch, where nothing gives it away. In 1003239 a hook runs twice, and in 1002898
an app waits for good. Machines that know of a generation which the log does not could start a plea too; that is not built.

## What still fails
Seeds that nobody had played found more: 3 of 1,003,001 to 1,006,000, and none of 25,001 to 28,000. One was [a vouch that outlived the survivor](old-disks-and-epochs.md#a-vouch-that-outlived-the-survivor).

- **1005067.** The ground showed generation 5, and was restored from a backup that had seen only 4. The cluster had lost its log too, and relearned 4. The machines knew of 5, so
  reporting their highest number would mend this seed. It would not cover a generation that was shown before it touched a machine, and was not built.
- **1004336.** A machine that was cut off restarted a crashed instance after the app's removal had settled on the others. That restart is a known limit, but the checker
  then takes the removal as shown too early. The checker was left as it is.
