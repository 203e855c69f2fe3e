# Apps that share a user can signal each other, and change each other's modes

**Showed** by reading. It needs an agent without root, or `appUser`. **It is open.**

**Cause.** Linux allows `kill` and `chmod` by user alone. Landlock keeps such apps from reading and writing each other's files, and has no right for modes.

**What was tried**, on Linux 7.3:
- Landlock's scope for signals, from Linux 6.12. A health command and a hook each have a shim of their own, and so a domain of their own. `kill -0` on the instance then failed with EPERM, and health commands often ask that. Leaving those two unscoped leaves any app the signal.
- Mounting only an app's own directories, which takes root. `rename` from `TMPDIR` into the data then failed with EXDEV, which breaks programs that work today. Signals would remain.

**What was only weighed.** Without root, mounts need a user namespace. Many systems forbid one, and in it root's files seem to be nobody's, and the capabilities that an app was given are void. A system call filter cannot read a path.

So the only whole fix is a user for each app, which the package's agent gives.

**Test.** `TestKnownBugAnAppThatSharesItsUserCanChangeAnothersModes`.
