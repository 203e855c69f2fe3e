# A pipeline's `apply` failed if a replica restarted between an upload and the save

**Showed** to a tester of clients. It exited with 1, and said "upload it first".

**Cause.** Only a replica's memory says who has uploaded a release. `deploy` uploads again when the ground has forgotten, and `apply` did not.

**Fix.** It prepares those members again, and saves again, up to three times.

**Cost.** None.

**Test.** `TestApplyUploadsAgainWhatTheReplicasHaveForgotten`.
