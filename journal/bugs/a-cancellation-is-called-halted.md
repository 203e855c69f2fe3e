# `wait` failed a cancellation that was about to begin

**Found by** a developer, who ran an earlier tester's case again.

**Cause.** Status took a cancellation to wait for the group that it returns to, whose other app the crew had reverted. A cluster waits so only for a deploy that has not begun.

**Fix.** Status goes by the same rule.

**Cost.** None.

**Tests.** `TestACancellationIsNotHaltedByThePartnerOfWhatHasRun`.
