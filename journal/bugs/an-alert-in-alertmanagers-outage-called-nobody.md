# An alert that came and went while Alertmanager was down called nobody

**Showed** to a reader of the manual's exceptions.

**Cause.** Its beginning and its end were posted a moment apart, and Alertmanager calls nobody for an alert that ends within `group_wait`.

**Fix.** An end that was already waiting when its beginning was taken is dated ahead, by as long as the alert held, up to six minutes.

**Cost.** Alertmanager shows it as firing for that long, with the real end in its description. If the leader changes between the two posts, it ends at once.

**Test.** `TestAnAlertThatAlertmanagerMissedFiresForAsLongAsItHeld`.
