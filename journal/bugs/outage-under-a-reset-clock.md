# An outage under a reset clock raised no alert

**Found by** a tester of sites. A power cut set the clock back by over 30 days, and it was set right before the next contact.

**Cause.** Reports drop an outage after 30 days, and its age was taken from two different clocks.

**Fix.** One that ended while no other node had confirmed the time stays in the reports until the next. The ground alerts only when that time changes.

**Cost.** About 8 bytes in each report, for each such app.

**Test.** `TestAnOutageUnderAResetClockIsStillReportedOnceThatIsSetRight`.
