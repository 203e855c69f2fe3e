# A reverted app stays down on a site that is reinstalled from 3.0

**Showed** to a tester of data. The app's last deploy had failed, and it stayed down after the site had upgraded again. It came from [the guard against loading a dump](a-reinstalled-site-loaded-a-dump-over-its-volume.md).

**Cause.** The ground leaves the last good release out of the new epoch, and nothing sends it once the upgrade runs.

**Fix.** None: it is open. Sending that release to 3.0 would bring back the overwrite, which is worse. A cluster ignores an epoch that it is no longer asking for, so a fix needs a new message. None was built. A new deploy ends the wait, with the volume whole.

**Test.** `reinstalls/reverted-app-returns-to-a-reinstalled-site` in `test/known`, which is expected to fail.
