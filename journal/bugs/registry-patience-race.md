# A dial outlived its pull, and read a test's variable

**Showed as** a data race in `TestEachFailureIsNamed`.

**Cause.** Go's transport finishes a dial after its request is cancelled. That dial read the package's `patience`, which the test had gone on to shorten.

**Fix.** The client is given its patience when it is made.
