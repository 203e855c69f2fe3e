# A failed image's volume hid the app's data

**Found** by a tester's drawn histories (`stacks` 2). The new drawn test found three more ways.

**Showed.** A failed image wrote `/data/db/rows` in its volume `/data`. A good one kept the real rows in `/data/db`. A later one with `/data` found the failed image's.

**Cause.** A failed volume was given back with no look at the volumes within it. Also, one that lay in another failed volume stayed marked as failed while in use; two that came back together overlapped; and a part of a failed volume stayed mounted.

**Fix.** A failed volume that has files at another's path is renamed to `%left-...`, and begins afresh. Only sound volumes count as outer ones. A part goes with its volume. Moving only the overlapping files aside was tried first, and left 6 of 1,500 histories wrong. Now none of 20,000 is.

**Cost.** What is renamed stays on the disk until a purge.

**Test.** `TestDrawnHistoriesOfVolumesHideNoFile`.
