# Before Linux 6.2, an app could empty the node's files

**Found by** a reading of `linux/landlock.h`, and shown by giving the agent an older version number. It takes an agent without root.

**Cause.** Landlock checks truncation only from its version 3. Before that `truncate` needs no right, `O_RDONLY|O_TRUNC` only the right to read, and `O_ACCMODE|O_TRUNC` none. The test emptied a hidden file by the first and the last.

**Fix.** On such a kernel a seccomp filter refuses those, also for 32-bit programs. It hides `openat2` and `io_uring`, whose flags it cannot read.

**Cost.** There, an app cannot `truncate` its own files by name. `ftruncate` works.

**Not chosen.** To refuse those kernels would stop the apps of such agents on Debian 12 and Ubuntu 22.04, at an upgrade.

**Left.** Before 5.19 Landlock refuses every rename between directories, and no rule allows it. Nothing is lost, since the app gets `EXDEV`. To carry out renames in the shim would need a second check of paths, with its races. The manual names the limit, and the agent logs it.

**Test.** `TestNoKernelLetsAnAppEmptyAFileThatIsNotItsOwn`.
