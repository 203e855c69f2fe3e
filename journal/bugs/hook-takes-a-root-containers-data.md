# A hook took from a root container's server the folders that it had been given

**Found by** a tester of containers and Kubernetes.

**How it showed.** A container began as root, gave its volume and its box to `db`, and became `db`. After a hook of `db`, the volume was root's. After any hook, the box was. The server could write no more.

**Cause.** The data directory's owner, root, was taken for the owner of everything.

**Fix.** The user that a root container has given files to is their owner for a hook, and gets root's too. A box that a root container has had keeps its owner.

**Cost.** None.

**Test.** `TestNoHookTakesWhatARootContainerGaveItsServer`.
