# A commit ended a pause that the ground had lost

**Showed** to a tester of restores. Putting a backend back began its paused front.

**Cause.** `retie` gave the front a new revision, which replaces any pause.

**Fix.** That revision carries a pause, unless a report has ruled one out.

**Cost.** Before that report, the generation takes a `rollout resume`.

**Test.** `TestAChangeEndsNoPauseThatWasLost`.
