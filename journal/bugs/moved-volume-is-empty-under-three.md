# A container whose volume had moved started empty on a site that went back to 3.0

**Found by** a tester of the operator's tools, with no fault. After the next upgrade, one of its two sets of rows stayed hidden.

**Cause.** This release mounts the earlier volume at its path. 3.0 mounts only the directory that has the declared volume's name, which was empty, or which it made.

**Fix.** That name now goes to a link that leads nowhere. Under 3.0 the start fails, with `app-degraded`, and the next upgrade finds every row.

**Cost.** The app is down while 3.0 runs.

**Still open.** No link can stand for a volume that the image has dropped, which has [its own fix](earlier-volume-is-not-mounted-under-three.md). Moving the files themselves was not tried: a hook runs beside the instance that has them, and a revert would have to move them back. The same tester showed that 3.0 does not find the files that waited in an outbox at a purge. No fix was tried: 3.0 takes only the visible files of a box's own folder, and labels them with the generation that runs. An app that is installed again would find them there, and its restore could load the purged data.

**Tests.** `TestTheThirdReleaseCannotStartEmptyOnAVolumeThatHasMoved` and `TestKnownBugTheThirdReleaseFindsTheFilesThatWaitedAtAPurge`.
