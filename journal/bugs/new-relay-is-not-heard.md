# A site could not hear a relay that was added while it was away

**Showed as** `custody/cluster-moved-to-a-new-relay-is-reached`, and as the manual's limit on a directory that is older than all its neighbours.

**Cause.** Datagrams are sealed with a key that needs the sender's public key, which comes in the charter, which comes in datagrams.

**Fix.** `init` gives each relay an introduction: its exchange key under the authority's signature. The relay sends that in the clear to a neighbour that it has not heard
for two minutes. The neighbour can then open its datagrams, but takes only a charter from it, which proves itself. A retired relay's is refused.

**Cost.** About 135 bytes for each 64 datagrams, or each two minutes of sending, to a silent neighbour. 7496711 takes them for noise, so `contacts apply` warns
of a site at level 1. Gateways carry none, and neither does a relay whose `keys` file is from 7496711.

**Tests.** `TestAStrangerIsHeardOnceItHasIntroducedItself`, `TestOnlyTheAuthorityIntroducesARelayAndNoneThatIsRetired`, `TestARelayThatAClusterDoesNotKnowBringsItTheCharter`.
