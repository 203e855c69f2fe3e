# Repeated notices filled thin links

**Showed as** `custody/intents-for-dead-clusters-cross-the-trunk-once`, and at 7496711 as `custody/long-plan-does-not-silence-a-thin-uplink`.

**Cause.** Every unconfirmed notice was stamped anew after each round trip, and went ahead of all pieces. A cluster seldom gets its relay's inventory,
so it never saw that the relay had the charter, and sent it back first at every contact.

**Fix.** Repeats to one site take turns of 16 kB. A turn lasts a round trip, or a quarter of the site's silence. A notice still goes again at once, twice,
if its site has spoken without confirming it. A large charter is repeated in 2% of a link, unless the neighbour's signature fails, and leaves a cluster behind all else.

**Cost.** A cluster that hears but is not heard, and has lost many intents, gets them back more slowly.

**Tests.** `custody/repeats_test.go`.
