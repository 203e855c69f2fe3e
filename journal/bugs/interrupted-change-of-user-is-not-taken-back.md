# A change of user that was cut short was never taken back

**Found by** a tester of containers and Kubernetes.

**How it showed.** The power failed while files were being given to a new user. After a rollback, those already given stayed that user's.

**Cause.** The top directory changes hands last, and alone was looked at.

**Fix.** A mark names the user until all has been given and synced. The next start takes that user's files too.

**Cost.** Two more syncs at a change of user.

**Test.** `TestAChangeOfUserThatWasCutShortIsTakenBack`.
