# A replica served from an emptied volume, since another still had logs

**Found by** a tester of containers and Kubernetes.

**How it showed.** The replica had a `restore`, and started with no rows.

**Cause.** A restore needs every folder to be empty, and a start accepts any that is.

**Fix.** Such a replica waits in doubt. A restore would be wrong if it is the logs that have gone, so a person decides.

**Cost.** An app with a `restore` that empties a folder itself, and then crashes before the agent has looked, waits too.

**Test.** `TestAReplicaWithARestoreWaitsIfOneFolderOfSeveralIsEmptied`.
