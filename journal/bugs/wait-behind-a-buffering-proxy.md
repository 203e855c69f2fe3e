# `wait` never ended behind a proxy that buffers, and paging went round for ever

**Showed** to a tester of clients and connectors. Through two nginx in a row, `wait` timed out on a generation that ran.

**Cause.** The inner one uses up `X-Accel-Buffering`, so the outer holds the events back. The client began a new watch after each silence, with the same result.

**Fix.** After a silence, the client asks for a watch that ends after one event. A ground of 4.0 ignores that.

**Cost.** Behind such a proxy, news comes every six seconds.

**Test.** `TestAWaitEndsBehindAProxyThatBuffers`.

## Paging
A program that read history "until an empty page" asked for `from=0` after generation 1, and got the newest page again. The ground cannot give an empty page there, since the Go client of 4.0 sends `from=0` for the newest. Only the manual and the client's comment were mended: they now name both ends.
