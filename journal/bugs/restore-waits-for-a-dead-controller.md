# A restore waits for a dead controller after a new epoch

**Found by** drawn seeds 7700233 and 1109, and by a tester of the data's fixes. One of three controllers was dead, and the site had a power cut. No restore ran, no command ended the wait, and `export ground` exited with 1. An earlier fix caused it.

**Cause.** Two controllers that go on without the third begin a new epoch. That may mean that a disk has gone back, so neither counted as having every crate until it had heard both others.

**Fix.** In part: `data discard` ends the wait.

**A fix that was undone.** The keepers' mark of a box's newest crate stood in for the absent controller. But a mark is recorded after its crate's files have been taken. If both of the crate's controllers failed in between, one losing it, the file before it was loaded unasked. That is worse than the wait. A mark could stand in if no file left its folder before it was marked, which has not been tried. An outbox would then stop whenever the keepers cannot record, and 3.0 takes files without marking them.

**A second fix that was undone,** 0977df7d. The leader had the keepers in reach store the mark before any file was taken, and the mark stood in while every machine among the keepers was in reach. It replaced the test below with a weaker one, in the belief that the machine which packs a crate would hold its mark. A tester showed on a site of seven machines that the packer may be no keeper. With the keepers' machines off as a dump was taken, one holder wiped and the other dead, the dump before was loaded with no alert. Waiting for a write quorum before taking a file would close that, but a folder has one crate at a time, so no later dump would leave its machine meanwhile. Asking every machine what it has packed fails once the packer has died, which is when restores happen. Neither was built.

**Still open.** Two controllers see the same whether or not one of their disks has gone back and only the third has the newest crate. So the restore waits for a person, and an export exits with 1. The simulated operator runs `data discard` as status advises, but only if one of three controllers is dead, and the site has begun a new epoch or a controller's disk was harmed. Drawn seeds 1109, 7809, 7700233, 53000375, 61000151 and 61000311 then keep every promise.

**Tests.** Those in `internal/cluster/restore_absent_test.go`, and the first three of those seeds. `TestAControllerWithNoLeaderExportsTheFilesThatWait` checks the exit code of an export. `TestNoOlderDumpIsLoadedIfBothHoldersFailBeforeTheNewestIsMarked` fails with the fix that was undone.
