# Two old ground disks give a number twice

**Found by** a fault run, and then a tester of the admitted limits. It is open.

**Cause.** The three disks are the same in these two histories:

| History | The next deploy must |
|---|---|
| Generation 1 is saved. Replica 2 stops, and then the other two. All three start | Be saved at once, as 2, and status must show 1 as running |
| The same, but the other two save generation 2, and are put back from images from before it | Not get the number 2, and status must not show 1 |

**Why it stays.** Only a cluster can tell them apart, and the brief lets no request wait for a round trip. To treat each start of all three as a vouching would blank every site's status after any power cut, for as long as days, and make each app's numbers jump. Status would then go back in the first history too. The second loses a majority of disks at once, which the promises do not assume.

The first report raises `generation-lost`, and `wait` fails for a deploy whose number was used.

**Test.** `admitted/two-old-ground-disks-reuse-no-number`.
