# Only 3.1 runs beside this release

## The problem
Release 3.1 ran beside 3.0 and 2.0. Nineteen known issues were of a site that ran one of those, or was below level 3. The ledger had two sets of rules, with 47 calls that chose between them.

## What went
About 1,690 lines of code, for about 690: the rules of level 2, `apply` one app at a time, each feature's test of level 3, and what was written for a return to 3.0. 100 seeds kept their records, status and ledgers when the second set of rules went, and 40 when the tests of the level did.

What brings a wiped node of 2.0 its upgrade stays, and so does the ledger's guard for a site that is reinstalled from 3.0 and not raised.

## Old data
| Option | Verdict |
|---|---|
| Raise a charter's levels at open | Not built. A ground that was replaced by hand would strand any site that still ran 2.0 |
| Give a site below level 3 only its upgrade | Not built. After a restore from an old backup nothing could be deployed until every site had reported and been raised |
| Treat every site as at level 3, and leave its number alone | Chosen. Only encryption and the whole charter still go by it |

A ledger below level 3 is converted by the command that already served 1.0: the leader states its digest, and a replica that made something else of the old log copies it.

## Coming too early
3.0 and 3.1 have one level, so a candidate asks its judge's program for `--version`. It runs only a file that is a build of Lodestar, since a script that wraps one may count its starts.

A wiped node also has an old judge, and perhaps an old charter. To fail it would strand it, so every doubt passes.

| Sign that it is only catching up | Verdict |
|---|---|
| The note beside `node.yaml` of programs that have run | Lost with the whole computer |
| A peer has proved the program | A wiped site has none |
| Some generation of Lodestar has settled | The first attempt that came too early would let the second through |
| It runs its package, though its site has a good upgrade | Chosen. After a loss the ground's answer brings that, to 2.0 too |

A site that had settled on 3.0, and is wiped just as it is sent this release, therefore passes. A cluster does not know its ground's release, and the ground passes a site that has never reported.

## Going back too far
A node refuses its installed program, or an upgrade, that is older than 3.1. That alone would leave a cluster's removal waiting for good, so a report says that its package is too old, and the ground refuses the removal. The report is of the leader's package. If only another node's is old, that node stays on the upgrade.

## Shared cases that lose their subject
These upgraded 2.0 straight to this release, which now fails its trial:

| Case | Instead |
|---|---|
| `upgrading/raised-site-that-was-added-again-cannot-go-back` | Passed with 3.1 as its package |
| `sites/replaced-controller-forgets-no-restore`, `replaced-controller-forgets-no-setting`, `wiped-raised-site-gets-its-apps-back-whole` | Passed once their fleet came by 3.1, kept its package of 2.0, and was raised to level 4 |

`disaster/backup-from-before-a-raise-can-be-restored` keeps its subject, but waits for level 3, where a raise now gives 4. It passed with that number changed.

`TestAFleetWithAnOlderPackageComesByTheReleasedProgramAndCatchesUpAfterAWipe` has the refusals, the way through 3.1, and wipes with the packages of 2.0 and 3.0.
