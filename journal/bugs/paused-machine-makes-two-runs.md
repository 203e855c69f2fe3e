# By default, a paused machine woke with its run beside the next

**Showed** to a tester on real processes: two runs of a scheduled job wrote in turns.

**Cause.** `onSilence` was `giveUp` by default. A pause looks like a death, so no design keeps both the schedule and one run at a time.

**Fix.** The default is `wait`, also for jobs that are deployed already.

**Cost.** A machine that dies during a run stops that job's schedule until it is back or retired. `job-failed` names the machine.

**Test.** The tests of waiting in `job_time_test.go` now leave the key out.
