# Six drawn seeds that are still open

**Found by** the lead, in fresh drawn seeds. No fix has been tried, and no checker was changed.

| Seed | How it shows | What is known |
|---|---|---|
| 53000237 | Two replicas start empty, with no `data-lost` | All six disks of the site went back to images from before that data was made. The site reports that it went back, and that apps' data may be old, but names no app. The data was gone before the ground's restore |
| 53000270 | A job's generation never settles | The ground was vouched for, and the cluster had lost its record. Status asks for a new deploy, which nobody in the lab makes. The checkers of services and of commands accept that wait, and that of jobs does not. Seeds 53000600 and 61001890 show the same |
| 61001316 | The same | It ends with the same request for a deploy, as does seed 83501390 |
| 61001565 | A replica starts during the crew's hold | Its restore began two seconds before the hold, and the start followed its end |
| 61000881 | The last instance that serves is stopped | A stateless release failed at its third exit. The revert to a stateful one stopped the other instance at once, to set its data aside. Fixed: homes are cleared within `maxUnavailable` |
| 61001520 | None of three replicas runs a good release | The checker's fault. Damaged disks ended two instances and the only controller's record, so nothing could start until the ground answered. An injected crash ended the third 4 ms after that answer. The checker now excuses an injected crash during such a wait |

**Since then.** The lab's operator now deploys a job again when status asks for that, and the unchanged checker demands that the new generation settles. 53000270, 61001316 and 83501390 pass so. 53000237 was ended by [one way back from a loss](../one-way-back.md).

**Test.** `TestKnownBugTheOpenSeedsKeepThePromises`.
