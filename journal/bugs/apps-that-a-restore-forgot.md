# A restored ground hid the apps that were newer than its backup

**Seen.** An app first deployed since the backup ran on, but `status` did not list it and `remove` said that it was never deployed (`restore-shows-apps-that-it-forgot`).

**Cause.** Rows and removals came only from the ledger's pairs.

**Fix.** Status also has a row for each app that a report names and no pair explains, with 0 as its desired generation. A removal accepts such a cluster. Storing a made-up pair was rejected, since its step could be sent as an intent.

**Cost.** The removal is a changed rule, so it needs the ground's level raised. Before that, deploy the app again and then remove it.

**Tests.** `TestAnAppThatTheGroundHasLostIsShownAndCanBeRemoved`, `TestExplainMakesUpNoGenerationForAnAppThatTheGroundHasLost`.
