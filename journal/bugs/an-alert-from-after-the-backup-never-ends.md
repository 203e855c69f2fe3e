# An alert that began after the backup is never ended at its webhooks

**Found by** a tester who checked a record against every promise. It is open.

**Cause.** The backup and every later report are the same in these two histories:

| History | The restored ground must |
|---|---|
| After the backup a machine goes down, and that is posted. It returns unheard | Post the alert's end |
| The same, but the ground is lost before it posts | Post nothing, since no end comes without its beginning |

**Why it stays.** Only the receiver knows, and a webhook cannot be asked. Ending every alert that could have been open would take a post for each kind and subject, which in a chat is thousands of false lines. An alert that still holds begins again under the same key, and so gets its end. Alertmanager drops the others within an hour.

**Test.** `record/alert-that-began-after-the-backup-is-ended`.
