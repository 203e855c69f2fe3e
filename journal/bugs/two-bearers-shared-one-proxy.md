# A failed bearer came up through another's proxy

**Found by** a tester of the operator's tools.

**How it showed.** A paid bearer needed `HTTPS_PROXY`. When the free one failed, it dialled through that proxy too, and 15 MB crossed a budget of 5 MB uncounted.

**Cause.** The environment's proxy served every bearer that had none, though it leads over one service.

**Fix.** While a bearer with no `proxy` works over TLS, those that cost less or have a larger budget dial directly. A `seenFrom` on either lets the hub tell them apart instead.

**Cost.** Two bearers that both need the environment's proxy now need a `seenFrom`. A standby is known to need the proxy only once it has answered a check, so until then the other can still take it.

**Test.** `TestOnlyTheStrictestBearerThatTunnelsHasTheNodesProxy`.
