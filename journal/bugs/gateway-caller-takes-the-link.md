# Whoever called a gateway's port was sent bundles

**Showed** in the manual, as a limit. The review of the fix found the starvation below, by reading.

**Cause.** A site with `listen` sent on its newest session, and eight callers displaced the oldest. A first fix preferred the session that had brought
the peer's newest signed bundle, but drew one at random until any had.

**Fix.** A caller proves itself by bringing a bundle that the peer signed and that is no repeat. Until then it is sent only a greeting: an empty custody signal,
which asks the peer for one back. Without that, two sites that both listen would wait for each other. A site also greets when it connects and as each contact opens,
so a provider has a proof to bring on each new session. The proved session is the last to be displaced.

That alone starved a gateway that calls anew for each contact, where the contacts out and back do not overlap: the session that fetches has nothing to bring.
So while no proved session is open, callers from the IP address of the last proof are served.

**What cannot be had.** A provider has no key, and the released manual asks for none. So nothing tells it from a stranger who carries bundles between the two ports, or who
brings a recorded one just after a restart. No proof crosses a one-way link. A relay or ground at 7496711 neither greets nor speaks unasked to the sites beyond it.
In those last two cases any caller is served until one is proved, since the other choice is a link that never works. A challenge for each session was considered:
it costs a round trip, which is often longer than the session.

**Cost.** About 170 bytes for each contact and connection. After a restart of all its replicas, or a change of the gateway's address, a site that only listens sends nothing until the peer is next heard.
A stranger who shares the gateway's address, as behind one NAT, is served while the gateway is away.

**Tests.** `gateway/proof_test.go`, `TestLaterCallersDoNotTakeTheLinkFromTheGateway`. `TestProbesEndNoSession` now proves its session first.
