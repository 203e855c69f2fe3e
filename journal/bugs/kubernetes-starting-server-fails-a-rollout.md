# A restart of the API server failed a sound rollout

**Found by** a tester of clients and connectors.

**How it showed.** The server answered 403 until it had read its roles, and the generation was reverted.

**Cause.** Every 403 counted as lasting.

**Fix.** After a refusal for rights, the client asks whether the server has its roles. If not, that is an outage. If so, it asks again, and believes the second answer.

**Cost.** Three more requests for each such refusal.

**Test.** `TestOnlyAServerThatHasReadItsRolesRefuses`.
