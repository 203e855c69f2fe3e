# A takeover skipped a scheduled run, and told nobody

**Found by** a tester of the operator's tools, on real processes. The first computer died before a nightly job was due.

**Cause.** Times from before an override count as seen to, since the computer that was given up may have run them. The second computer cannot tell that from its having died first.

**Fix.** Such a time is recorded as a run whose outcome is unknown, which raises the alert of a failed run. It is not repeated, since a time runs at most once.

**Cost.** An alert for a run that may have succeeded. The next success ends it.

**Tests.** `TestAnOverrideRepeatsNoScheduledRun`.
