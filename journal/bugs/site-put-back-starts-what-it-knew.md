# A site that is put back whole from images starts an older generation

**Found by** a tester of the manual's limits, and by seed 77000968. **Still open**, in part.

**Fixed.** Once the ground had heard such a site, it sent the forgotten intents again, beside a receipt that said that the site had gone back. Intents go first on a link, so one whose release was still there ran its hook again. Each intent now carries that word too, at a cost of a few bytes while it holds. From then on the site [starts nothing](site-put-back-outruns-its-hold.md) until it has the ground's floors.

**Why the rest stays.** Take a site that runs generation 1, and is imaged.

| | First history | Second history |
|---|---|---|
| Then | Generation 2 arrives and runs, and the image is put back | Nothing arrives, and the power fails |
| At the boot, with no link | The disks are the image | The disks are the image |
| It must | Start nothing, by Ordered | Start generation 1, since a site recovers with no link |

If no report left in the first history, the ground cannot tell them apart either. It sends generation 2, whose hook must run in the second history and must not in the first. If generation 3 arrives with it, `history` must call 2 superseded in the second, and must not in the first. Only a counter outside the disks could tell.

**Tests.** `TestAnIntentThatOvertakesTheWordOfGoingBackRunsNoHookAgain`. `admitted/site-put-back-runs-no-hook-twice` and `TestKnownBugTheOpenSeedsKeepThePromises` show what is left.
