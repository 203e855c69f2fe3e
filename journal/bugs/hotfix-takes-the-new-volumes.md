# A hotfix started the old image on the new file's volumes

**Found** by a tester (`stacks` 1 and 7), and by a sweep for the kind.

**Showed.** The old image started on an empty store, and its writes were lost. A new volume was seeded from the old image. An old command that named an outbox which the file dropped ran with `/dumps`.

**Cause.** `Onto` took every field that it did not list from the new file, and nothing checked the result.

**Fix.** An image keeps its own volumes, and the paths of the machine's. `CheckOnto` validates the spliced spec, and refuses what would lose writes. A dropped directory of the machine is refused, and not kept: keeping it would run an unprivileged caller's settings on a privileged volume. A table says for each field where a hotfix gets it, and whether it is signed.

**Cost.** Such hotfixes are refused, and below level 5 so is any that would not have the file's volumes, since 4.0's controllers splice the old way.

**Tests.** `TestAHotfixLeavesAnImageItsVolumes`, `TestASplicedSpecIsCheckedLikeAnyOther`, `TestEveryFieldOfAnAppIsClassified` and `TestEachFieldIsSplicedAndSignedAsItsRowSays`.

**Since.** The first version refused any hotfix of a chart whose file had a new need, since `Onto` adds that to `discover`. The rerun of `stacks` 6 showed it: `TestAHotfixIsNotRefusedForWhatItLeavesUnused`. The cluster repeats the check on the release that it really runs: `TestAHotfixDoesNotBeginOnAReleaseThatItWouldBreak`.
