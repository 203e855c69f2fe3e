# Naming 400 clusters failed behind nginx

**Showed** to a tester of connectors.

**Cause.** All the names were in a URL, which passed 8 KiB.

**Fix.** A read that is answered with 414 is made again with its query in the body. Doing so always would fail on a ground of 3.0.

**Cost.** One more round trip for such a read.

**Test.** `TestAQueryLosesNoTargetThroughABalancer`.
