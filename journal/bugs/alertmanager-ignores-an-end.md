# Alertmanager ignored an alert's end if the ground's clock was ahead

**Showed** to a tester of clients, with 50 ms.

**Cause.** The end was dated now, which was still to come there.

**Fix.** It is dated five minutes back.

**Cost.** Alertmanager shows that earlier time.

**Test.** `TestAnyAlertKeepsToEachReceiversLimits`.
