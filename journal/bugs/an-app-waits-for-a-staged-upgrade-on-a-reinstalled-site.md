# An app waits for a staged upgrade on a site that is reinstalled from 3.0

**Showed** to a tester of data. The next upgrade of Lodestar was staged three weeks ahead, and the app stayed down. It came from [the guard against loading a dump](a-reinstalled-site-loaded-a-dump-over-its-volume.md).

**Cause.** A cluster that has lost its disks takes the staged upgrade to have begun, and so does not repeat the one before. The guard lasts as long as it runs 3.0.

**Fix.** None: it is open. Ending the wait would bring back the overwrite, which is worse. A lone computer has no dump left to load, but there 3.0 would start a replica empty without asking. Repeating the earlier upgrade needs [a lower floor](lost-disks-bar-what-was-only-saved.md). None of these was built. `queue cancel lodestar` ends the wait, with the volume whole.

**Test.** `reinstalls/staged-upgrade-keeps-no-app-from-a-reinstalled-site` in `test/known`, which is expected to fail.
