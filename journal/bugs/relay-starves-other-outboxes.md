# One site's backlog at a relay delayed the other sites' files

**Showed** in the known issues of 3.0.

**Cause.** A relay passed on the parts of crates oldest first within each priority.

**Fix.** Sites take turns. Each one's parts keep their order.

**Cost.** One pass over the line for each part. Sites still share the relay's room for parts, first come first served.

**Test.** `TestARelayPassesOnItsSitesCratesInTurn`.
