# An accepted release could not be installed or started

**A path at the limit** (`longest-path-runs-or-is-refused`). With the agent's directory before it, a path of 4,000 bytes passed the kernel's limit. `Write` and `Verify` now follow each path from the release's own directory. Cost: one more system call for each directory in a path. Test: `TestPathsAtTheLimitAreInstalledUnderAnyDirectory`.

**No inodes** (`rollback-passes-a-disk-with-no-inodes`). The old instance was stopped, and its successor could make no file. The agent now counts the free inodes before it stops an instance. If there are too few it gives up 32 that it keeps spare, and goes on only if they are still free at the next look. Otherwise the old instance runs on, and status says why. Tests: `TestAnInstanceIsNotStoppedForOneThatCouldNotStart`, `TestSpareInodesAreGivenUpWhenNoOthersAreFree`.
