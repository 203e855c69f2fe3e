# Deleting in an app's folders crossed mounts and followed links

**Showed as** `purge-stops-at-a-mount`, `purge-passes-a-mounted-data-directory` and `agent-follows-no-link-while-it-deletes`.

**Cause.** `os.RemoveAll` enters mounts, and fails on a directory that is one. When it failed, the agent changed each directory's mode by its path, which an app could swap for a link.

**Fix.** `files.Remove` and `files.Give` open each file once, without following a link, and look at it and change it through that descriptor. They enter no mount. A data directory that is itself a mount is emptied. The check of a release reads only under its directory.

**Cost.** A mount inside the data keeps a purge from ending, and `status` names it. Only a person knows whose data it holds, so calling the purge done could be wrong. Deleting takes three more system calls for each file.

**Tests.** `internal/platform/disk/files/foreign_test.go`.

## A data directory that was a link

**Found by** a tester's reading, and then shown with a real instance. An app runs well on such a link, but a purge deleted only the link, and reported success.

**Fix.** The purge waits and says why, as for a mount inside the data. Following the link was rejected: it may lead to more than the app's data. The tester of this fix found that it missed a link that had been set aside, which is mended.

**Cost.** Such a purge, and the app's next start on that machine, wait until a person has deleted the link.

**Test.** `TestAPurgeOfDataBehindALinkWaitsForAPerson`.

## A restart of the agent ended a blocked purge

**Found by** the tester of these fixes (find 4), on real processes. The purge said `removed`, and once the agent was back nothing said that the data was still there.

**Cause.** Only machines in reach could block a purge, and a removed app's status gave no machine's trouble.

**Fix.** A machine that left after saying that it cannot delete still fails the purge, unless it is retired. If a machine says so only after `removed`, reports name the app again with the cause, and it has `rollout-stuck` until the data is gone.

**Cost.** Such an app stays in reports meanwhile. Its outcome stays `removed`.

**Tests.** `TestARestartOfTheAgentDoesNotEndABlockedPurge`, `TestARemovedAppIsReportedWhileAMachineCannotPurgeIt`, `TestAPurgeThatAMachineCannotFinishRaisesAnAlert`.
