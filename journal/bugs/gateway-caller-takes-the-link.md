# Whoever called a gateway's port last took the link

**Showed** in the manual, as a limit.

**Cause.** A site with `listen` sent on its newest session, and eight callers displaced the oldest.

**Fix.** It sends on the session that has brought the peer's newest signed bundle, which a replay cannot better. That session is the last to be displaced.
Until a bundle has come, each goes to a session drawn at random, so that the gateway gets a share and the peer can answer.

**Cost.** None. Before the peer is first heard, a stranger still gets some bundles, which are encrypted from level 2. TLS on these sessions would be a new feature.

**Test.** `TestLaterCallersDoNotTakeTheLinkFromTheGateway`.
