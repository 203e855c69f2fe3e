# A site that is put back, and keepers that are gone for good

## Every computer returns from an image

**The problem.** No node knows more than another, so nothing at the site can notice. Its next leader draws the same term as the lost one, with a shorter log. The ground took its reports for old news, and the receipt named an index only when there was an outcome to confirm. So the site was never heard again, with no alert.

| Option | Why not, or what it costs |
|---|---|
| Put the index in every receipt | Each report would change the receipt, and so cost a transmission. It also misses a log that has grown past its old end while out of contact |
| Give each leader a random number, in every report | It catches everything, for about 8 bytes in each report of every site, for good |
| The ground notices, from what it already has | Chosen. It costs nothing until it happens |

The ground sets `Receipt.WentBack` in two cases: a report with a later stamp comes from earlier in the log, or a cluster that claims an unbroken memory reports an app below what it once did. The site also notices by itself if a receipt names a position that its keepers have never recorded.

It then begins a new epoch, and opens the same doubt as after the crew's override, so no hook runs until the ground has sent its floors. One thing had to differ. That doubt also ends when all the keepers return with their disks, which here they have from the start.

**What cannot be mended.** A relay may hand the site an intent again before the ground has heard it, and that hook runs twice. Only asking the ground after every power cut would prevent it. The alert says that it may have happened.

**After a declaration.** A site that goes back, and writes more log entries out of contact than it lost, was at first missed. The ground now compares reports of one epoch (`regresses`), which fired in none of 500 drawn seeds. It first kept that only in its leader's memory, and now stores it with the site (`Site.Regressed`). It does not count an app that is absent. There `app-missing` is raised, but not `cluster-went-back`.

## Four keepers of nine are gone

**The problem.** A retirement is recorded by the keepers, so it could not help once they had no quorum. Only the crew could, and many sites have none.

| Option | Result |
|---|---|
| Go on unasked if all three controllers are sure, since they hold every record | Unsafe within the stated assumptions. The four can return beside two old controller disks, and six answers are enough to look |
| A command on the ground that overrides | One more command, and operators had already tried `machines retire` |
| Take a retirement as a person's word that the keeper is gone | Chosen |

The controller overrides as soon as the keepers that are not retired would be a write quorum, and those in reach hold every record. After a power cut they may not. Then every silent machine among the keepers must be retired, and the ground's floors apply, so no older generation starts as it may after the crew's override. A replayed request does nothing.

**Tests.** `cluster/lostkeepers_test.go`, `ground/wentback_test.go`.
