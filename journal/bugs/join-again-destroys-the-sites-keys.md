# `join --again` destroyed the only keys to a site's secrets

**Showed** to the tester of keys at 4.0. A site of one computer joined again with a ticket that it had not heard of, and its apps with secrets never started again.

**Cause.** `Ticket.Join` replaced `keys`, which voids `own`. The site's keys were only there, and nobody had handed them to the new ticket. The revocations that the node had heard went too.

**Fix.** `Join` opens the old ring, under its own charter and the ticket's, and writes the site's keys to the new file as `Private.Former`. The node then hands them on as any member does. Its old inbox and own keys are left behind, since revoking the new node would not end them.

**Cost.** One field in `keys`. The `join` of an installed 4.0 still loses them.

**Test.** `TestANodeThatJoinsAgainKeepsItsSitesKeysAndRevocations`, `TestANodeThatJoinsAgainOpensWhatWasSealedWhileItWasDark`.
