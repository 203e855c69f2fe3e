# Tests raced a failing app's exit against `minHealthy`

**Showed** in CI, which failed `TestEachClusterGetsItsArchitecturesArtifactUnderOneVersion`: a release that does `exit 1` was proven. With `sleep 0.3` before the exit, it fails every time.

**Cause.** An app with no health check is healthy while it is up. At speed 100 the default `minHealthy` is 100 ms, and the exit was heard after 230 ms. The count rightly begins only once the shim has executed the command. Six more tests raced in this way, against 2 s.

**Fix.** A release that must fail has a `minHealthy` of 100 hours, which outlasts the tests' patience. Where one release must pass and later fail, a health check passes only for the first instance. The test that failed keeps the `sleep`.

**Cost.** None to the product.
