# A failed image's volume hid the app's data

**Found** by a tester's drawn histories (`stacks` 2). The new drawn test found three more ways.

**Showed.** A failed image wrote `/data/db/rows` in its volume `/data`. A good one kept the real rows in `/data/db`. A later one with `/data` found the failed image's.

**Cause.** A failed volume was given back with no look at the volumes within it. Also, one that lay in another failed volume stayed marked as failed while in use; two that came back together overlapped; and a part of a failed volume stayed mounted.

**Fix.** What a failed volume has at another's path moves to `%left-...` beside the volumes. Only sound volumes count as outer ones. A part goes with its volume. Renaming the whole failed volume was tried too. It passed 20,000 drawn histories, but on real processes the agent took the missing directory for lost data, and kept the replica down.

**Cost.** What is moved stays on the disk until a purge.

**Test.** `TestDrawnHistoriesOfVolumesHideNoFile`.
