# The rollback of a removal skipped a Job whose work was deleted, if the chart had a claim

**Showed** to a tester of the runtimes, with no fault. A Secret came back empty. An earlier fix caused it.

**Cause.** Any kept claim was taken to hold the work of every install Job.

**Fix.** A removal notes that it has deleted values which others wrote. The Jobs that may have had the right to write them then run again.

**Cost.** Nothing says which Job wrote a value. One that seeds data also runs again then, as under Helm, if it has an account or no Job has one.

**Test.** `TestWhatJobsAndAppsHaveWritten/refilled`.

**Its tester** showed that any change by hand counted, so the data was seeded again. Now only what was written during a rollout counts, or in a Secret's empty key, and a Job that mounts a claim never runs again. `TestWhatJobsAndAppsHaveWritten/edited` shows it.

**That guess was wrong too,** for a Job that both writes a key and mounts a claim: the key came back empty. Nothing can tell, so such a rollback now fails before its first write, and names the Job. The annotation `lodestar/run-again` decides, and counts in a plain deploy too, since a rollback's release cannot be given one. `TestWhatJobsAndAppsHaveWritten/mounted` shows it.
