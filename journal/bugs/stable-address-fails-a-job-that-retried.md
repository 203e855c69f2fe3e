# A stable address failed or held up a job whose retry had got through

**Found by** a tester of runtimes. It was brought in by [the fix that reports dropped bytes](stable-address-drops-bytes-unreported.md).

**How it showed.** Three jobs exited with 0 after a good retry, and were called failed. One's upload had got a 503. One had given up a stalled upload, and first hung until its timeout. One had polled through an outage as `nc -N` does.

**Cause.** From 16 KiB on, no retry counted. A client that had only shut its side was taken to have gone.

**Fix.** Each has a sign that a plain loss lacks.

- A refusal is an answer and a clean end, while an instance that dies with bytes unread resets. Any later connection counts as its retry.
- A socket that a process still holds can see its reset, so the same goes for that.
- A stalled upload looks like one to a slow receiver, so a later connection is not enough. One must begin after the stall, get further, and be answered.

**Cost.** The forwarder does not compare contents. If a job ignores a refusal or a reset, or leaves an upload unanswered, a different request that has these signs is taken for the retry. The instance still sees a reset. Without the signs, as when a stalled upload is repeated to a receiver that never answers, the job waits and fails: a job that is wrongly failed can be run again, while a loss that is called a success goes unseen. A job that gave up a stalled upload ends up to 15 seconds late.

**Test.** `TestAnUploadIsForgivenOnlyIfItWasRefusedOrStalledAndThenRepeated`, `TestAClientThatHasOnlyShutItsSideIsTakenToRetry`.
