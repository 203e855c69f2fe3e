# `builder-down` ended at each change of the ground's leader

**Showed** to a tester of connectors.

**Cause.** A new leader counts a builder's absence from its election.

**Fix.** An alert that is noted holds until the builder answers. It also holds on a follower that the new leader has yet to tell of the builders, as a failure in CI showed.

**Cost.** None.

**Test.** The end of the test in `cmd/lodestar/builders_test.go`.
