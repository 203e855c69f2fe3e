# A retried deploy of an image was taken for another request

**Found** by the tester of the clients (find 17): between two tries under one `--request-id`, the cluster first reported its architecture, and the second exited 3.

**Cause.** A request was known by its releases. Those of an image depend on the cluster's architectures, level and room.

**Fix.** It is known by their sources, which the submission already names.

**Cost.** None. A request that names no source has the hash that it had.

**Test.** `TestARetryIsKnownByItsSourceAndNotByTheReleasesMadeOfIt`.
