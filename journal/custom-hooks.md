# When a custom hook is at work, and when it may be deleted

**The problem.** Testers found nine ways in which a hook of a custom kind lost data, or ran when it should not. Kubernetes has no rule for when such an object has finished, and a chart does not say whether it is a backup or a database.

| Option | Outcome |
|---|---|
| As Helm: never wait, and never delete but by policy | A removal deletes the app under its last backup. It breaks the promise that a running hook is never deleted |
| Wait for any status that says Running | A database says so for ever |
| Wait only for pods under it | Velero and CloudNativePG make no pod for a backup, and a workflow has none between two steps |
| **Pods and Jobs for all; the status too for a hook that no install makes** | Chosen. An app cannot depend on an object that its install lacks, so that one is a piece of work |

A rollout waits only where another hook follows, or a deletion. To wait for the last hook too would fail deploys whose backup outlasts the deadline, which Helm lets pass.

The others were judged by reading, and only the last was built. `presumed/removal-lets-its-last-backup-finish` and `rollback-runs-no-upgrade-hook-of-a-custom-kind` have real Helm as their yardstick.

**What stays a guess.** The status words are the usual ones, not a standard. A hook that shows nothing within its time is taken to do nothing, except before a purge.
