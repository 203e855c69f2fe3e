# A new webhook was given a shared alert's last news

**Showed** to a tester of clients. It named one cluster, which had recovered, and none of the 22 that had the alert. Alertmanager's reminders said the same.

**Cause.** The last post was stored as the alert.

**Fix.** The leader stores the alert as it stands whenever its clusters change, which makes no event.

**Cost.** One write of up to 2,000 names for each look that finds a change.

**Test.** `TestANewWebhookIsToldOfASharedAlertAsItStands`.
