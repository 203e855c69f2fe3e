# A second replica's loss of data was posted to nobody

**Showed** to a tester of connectors.

**Cause.** An app's losses share one alert, which had no gist by which to tell news.

**Fix.** Its text is its gist. That covers `data-in-doubt`, `hold-lost` and `cluster-went-back` too.

**Cost.** Such an alert is also posted again when one of its losses expires, and once after the upgrade.

**Test.** `TestEachFurtherLossOfAnAppsDataIsNews`.
