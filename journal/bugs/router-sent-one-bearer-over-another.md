# A router's fallback passed a budget uncounted

**Found by** a tester of the operator's tools.

**How it showed.** A bearer with a `via` failed, and the router sent its datagrams over a paid one. 15 MB crossed a budget of 5 MB, counted as the first one's.

**Cause.** `mayComeFrom` heeded another bearer's `seenFrom` only if both had the same `via`.

**Fix.** An address in any bearer's `seenFrom` is that bearer's. The hub ignores the other's datagrams, so it is down, and counts them where they crossed.

**Cost.** The site cannot tell that its calls are diverted, so it goes on making them, and they can still pass a small budget. Their dials over TLS are not counted there. Two bearers that the hub sees in one network both need it as `seenFrom`, or neither.

**Test.** `TestABearerThatItsRouterSendsOverAnotherIsDownAndCountsThere`.
