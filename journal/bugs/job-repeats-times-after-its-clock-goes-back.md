# A job ran the same times again after its clock went back

**Found by** reading the journal, and shown on real processes by a tester.

**Cause.** Only the last run was kept. One that lay over an hour ahead was ignored, so that a single run under a wrong clock could not bar all others.

**Fix.** The keepers store the last four stretches of time in which the schedule was followed, and no time in one runs again. A run that is over an hour late begins a new stretch, so a jump of a year covers nothing between. A stretch is dropped once other nodes show that its clock was fast, or the schedule changes.

**Cost.** About 60 bytes for each job. Out of contact, a job whose fast clock is set right waits through the times that it has run early. Status says so.

**Tests.** `TestAClockThatGoesBackRunsNoScheduledTimeTwice`, `TestRunsUnderAFastClockBarNothingOnceItIsRefutedOrTheScheduleChanges`.
