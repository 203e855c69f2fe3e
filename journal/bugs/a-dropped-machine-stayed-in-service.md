# A dropped machine stayed in service until some later restart

**Showed** to a tester of sites. The controllers were restarted before the lower count had come over the link. A stateful replica was later put on the dropped machine, and started empty elsewhere at the next restart.

**Cause.** A lower count took effect only at a start.

**Fix.** The count is always what a restart would give: the higher of `node.yaml`'s and the newest charter's.

**Cost.** A machine that was added with no new `node.yaml` on the controllers is dropped as soon as the lower count arrives.

**Test.** `TestALowerCountThatComesAfterTheRestartsCountsAtOnce`.
