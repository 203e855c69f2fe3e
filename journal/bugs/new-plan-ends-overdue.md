# The next plan ended a silent cluster's alert

**Found by** a tester of the clients, on real processes. A plan that left out the past windows was applied. `cluster-overdue` was posted as resolved, and the rows lost `OVERDUE`, although nothing had been heard. `relay-silent` ended in the same way.

**Cause.** Whether a report is overdue was worked out afresh from the present plan, in which no window had been missed.

**Fix.** Once such an alert is on record, it holds until a newer report comes, and the rows follow it. If the newer one is overdue already, the record takes its time, and nothing is posted.

A ground whose level is not raised records no alerts. There each change of the plan or the fleet lists the sites that are overdue, in a remark. A replica on 7496711 drops that, and goes by the plan alone.

**What is left.** For a window that is dropped before its report was overdue, the alert comes with the next missed one.

**Cost.** A read of one record for each site whose report is over an hour old.

**Tests.** `TestSilenceOutlastsAPlanThatLeavesOutTheMissedWindows`, `TestOnAnUnraisedGroundASilenceOutlastsTheNextPlans`.
