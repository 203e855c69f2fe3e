# Each side states its own facts

## The problem
Four known bugs had one side guess what the other had deleted, lost or waived, and then wait for a report that was hours away. Four decisions about rollbacks matched the words of a note.

| Wait | The fact, and who states it |
|---|---|
| A cluster lost its disks while a removal waited | The ground ships a settled generation's release if a report says that it is awaited, and the release that the cluster then reverts to |
| A removal's report still listed the release | The leader listed what any peer had, and a peer deletes up to 30 s later. It now lists only what its own records keep. The ground also counts on nothing that a begun removal lets go, which serves clusters on 25c844c |
| A restarted relay believed an inventory from before a recall | `Shipment.Again` gives the ground's stamp for each patch that is wanted again. Other patches cost no bytes |
| A lost waiver left with the removal that brought it | The cluster pauses that removal for good, as the ground would have, and does not drop it. An earlier note guessed that this needed a new field |
| Words of a note | `Outcome.Cause`. The words are read only where no code came |

Drawn seed 100002283 then failed like the second row. We guessed that the planner still counted on the release, and it did not. The relay's first sending of a patch had never been answered,
and still stood for its pieces when the patch was wanted again. A node now forgets a returning patch's flights and acceptances too.

## What was not built
The design had a reported release stay until a later shipment lets it go, in place of `Stays`, `Recalls`, `Doomed` and `uprooted`. A cluster does not know which of its reports were heard.
One that hears and is not heard would have to keep every release that it has ever reported, and the quota could not bound that.

It also had the newest intent carry the pair's whole open list. A pair can have thousands of open steps, and the list would cross the links with each deploy. The old fields must be written for one more
release anyway, so nothing could have been deleted yet. Both were only reasoned about. So `Blank`, `Guess` and the predictions remain.

If all three ground replicas restart between a recall and the patch's return, and the relay does too, the third wait can still happen.

## Lateness and bytes
25c844c against 0a415d7, which has all the other changes of that hour too. Minutes, pooled. No promise was broken in either.

| Draws | Urgent p99 | All, p99 | All, mean | Link GB |
|---|---|---|---|---|
| `storm` 821-860 | 380, 377 | 616, 632 | 25.9, 25.9 | 173.2, 173.5 |
| `chaos` 801-820 | 377, 361 | 387, 398 | 20.0, 19.6 | 20.49, 20.49 |
| `rush` 801-820 | 511, 510 | 689, 689 | 43.8, 45.6 | 46.38, 46.37 |

The mean of `rush` was 41.6 half an hour earlier, so changes of timing alone may move these by a few percent. Forgetting flights, by itself, took `storm` 801-820 from
a p99 of 713 and a mean of 28.9 to 700 and 28.7, with 0.1% fewer bytes; 25c844c has 685 and 27.9 there, and an urgent p99 of 517 against 534. It left `day-small` as it was.
