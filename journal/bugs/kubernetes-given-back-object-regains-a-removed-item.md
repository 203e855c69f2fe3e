# An object that was given back regained an item that the crew had removed

**Found by** a tester of containers and Kubernetes.

**How it showed.** Two unproven versions applied a handed-over Deployment, the crew removed a variable, and the revert brought it back.

**Cause.** Any item that had ever been applied and was absent was taken for one that the app had dropped.

**Fix.** An absent item that the last manifest named was removed by someone else, and leaves that set.

**Cost.** None.

**Test.** `TestWhatTheWayBackNeeds`: `items`.
