# Open bugs of the runtimes, in which two histories look the same

Developers found these by reading. Each has a test that is expected to fail. In each row the deciding program sees the same in both histories, and the two need opposite actions.

| What it sees | One history | The other | Test |
|---|---|---|---|
| A tracked file of mode 0600, in a checkout under umask 077 | It was written there as a secret | Git wrote it, and it must be the same release as from any other checkout | `TestKnownBugACommittedFileStaysPrivateUnderUmask077` |
| A handed-over object lacks a list item of its copy, and release 2.0 noted nothing | That release overwrote the item | Someone else removed it | `TestKnownBugsOfKubernetes/items` |
| A directory with a removed container's user and group, and only young files | Release 2.0 gave it to that container | An administrator made it | `TestKnownBugAnAdministratorsNewDirectoryIsNotTakenForAnOldVolume` |
| A directory of some user's, and no trace of any container | Release 2.0 purged the container that had it | It is a person's | `TestKnownBugASecondAppSharesTheVolumeOfAContainerThatThePreviousReleasePurged` |
| A kept volume with no note, which the good image does not declare | The failed image made it under 3.0 | An earlier good image made it, and it has the app's files | `TestKnownBugARevertLeavesOutAVolumeThatAFailedImageMadeUnderThePreviousRelease` |
| The API server gets an apply from the agents' account | Its sender holds the app | Its sender was frozen, and has been overtaken | `TestKnownBugsOfKubernetes/late` |

A refusal does not help the file of mode 0600. Every tracked file of such a checkout has that mode, so each deploy from it would be refused, against the manual's "one commit is one release, from any checkout and under any umask". Its ctime was tried too, but `chmod 600` and `git mv` leave the same times.
