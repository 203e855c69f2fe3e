# `metrics-missing` ended at each restart

**Found by** a tester of connectors. After a restart of the leading controller, or of the agents, a webhook was told that the alert had ended, and then that it had begun.

**Cause.** The judge took metrics that it had not yet missed for present, and a new leader knew nothing of the last one's finding.

**Fix.** Metrics stay missing until every healthy instance has given a scrape. The probation's record keeps that as `Blind`, which 3.0 skips.

**Cost.** One commit when metrics go missing, and one when they return.

**Tests.** `TestMetricsStayMissingUntilTheyAreSeen`.
