# A restored ground believes a revoked site's reports

**Found by** a tester of restores. It is what [the first fix](a-restored-ground-forgot-revocations.md) left open.

**Cause.** Until another site answers, the ground has the same backup and the same signed report in these two histories:

| History | The report must |
|---|---|
| The site was revoked after the backup, and whoever stole it calls the ground directly | Be ignored |
| Nothing was revoked, and this site's contact comes first, or it is the only site | Be shown, and open its waves |

**Why it stays.** To wait for a second site would leave a sound one's status unknown after every restore, though it is in contact. A relay that has heard of the revocation passes on nothing of that site's, and no secret is sealed meanwhile. Repeating the revocation, as the manual says, ends it at once.

**Test.** `TestKnownBugARestoredGroundBelievesTheFirstSiteThatItHears`.
