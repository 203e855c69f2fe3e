# A router's fallback passed a budget uncounted

**Found by** a tester of the operator's tools.

**How it showed.** A bearer with a `via` failed, and the router sent its datagrams over a paid one. 15 MB crossed a budget of 5 MB, counted as the first one's.

**Cause.** `mayComeFrom` heeded another bearer's `seenFrom` only if both had the same `via`.

**Fix.** The hub ignores a bearer that has moved into another's `seenFrom`, or that comes from that one's very address. A first fix believed the whole `seenFrom`, and counted what it ignored. The same tester showed that this shut out a second service of one provider, and let a replay spend a budget, so both went.

**Cost.** The site cannot tell that its calls are diverted, so it goes on making them, uncounted, and they can still pass a small budget. Two bearers that the hub sees at one address both need a `seenFrom`, or neither.

**Test.** `TestABearerThatItsRouterSendsOverAnotherIsDown`, `TestABearerWorksInTheNetworkOfAnothersSeenFrom`.
