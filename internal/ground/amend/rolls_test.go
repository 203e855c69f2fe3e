package amend_test

import (
	"crypto/rand"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

const awaiting, derived contact.Node = 2, 3

// filer is a ledger whose first cluster has no key yet.
type filer struct {
	*ledgertest.Fixture
	t    *testing.T
	root *keys.Ring
}

func newFiler(t *testing.T, edit func(members []message.Member)) filer {
	charter := authority.Charter(ledgertest.Fleet(), new(contact.Plan).Encode())
	charter.Members[1].Keys = keys.NoKeys()
	edit(charter.Members)
	f := filer{ledgertest.New(), t, keys.NewRing(authority.Private(ledgertest.Fleet().Ground), charter)}
	f.Do(ledger.Command{Caller: &ledgertest.Admin, Amend: &ledger.Amendment{Fleet: ledgertest.Fleet(), Charter: &charter}})
	return f
}

func (f filer) ticket(site contact.Node) keys.Ticket {
	ticket, err := keys.NewTicket(rand.Reader, f.root.Rules(nil), authority.Signer(), site, signing.Ticket, "ticket")
	if err != nil {
		f.t.Fatal(err)
	}
	return ticket
}

func (f filer) draft(statements ...signing.Statement) amend.Filed {
	return amend.File(f.Ledger, f.root, statements, 1)
}

func (f filer) save(filed amend.Filed) ledger.Result {
	if !filed.Publishes() {
		return f.Do(ledger.Command{Filing: filed.Filing})
	}
	draft := filed.On(f.Fleet().Spec, f.Fleet().Charter)
	return f.Do(ledger.Command{Caller: &ledgertest.Admin, Amend: &ledger.Amendment{Revision: f.Fleet().Revision, Fleet: draft.Fleet, Charter: &draft.Charter, Filing: draft.Filing}})
}

func machine(ticket keys.Ticket) keys.Own {
	_, own := ticket.Join(rand.Reader, signing.Machine, "spare")
	return own
}

func TestANodeThatJoinsRewritesOnlyItsSitesRecord(t *testing.T) {
	f := newFiler(t, func([]message.Member) {})
	ticket := f.ticket(awaiting)
	f.save(f.draft(ticket.Chain...))
	site, _ := f.Fleet().Charter.Member(awaiting)
	if want, _ := ticket.SiteKeys(); site.Keys.Signing != want.Signing || len(site.Statements) > 0 {
		t.Fatalf("after its first ticket the site's entry is %+v", site)
	}
	revision := f.Fleet().Revision
	filed := f.draft(machine(ticket).Statements...)
	if result := f.save(filed); result.Refusal != nil || f.Fleet().Revision != revision || len(filed.Filing.Rolls) != 1 || len(ledger.RollOf(f.Ledger, awaiting).Keys) != 2 {
		t.Errorf("%v, with the rolls %+v", result.Refusal, filed.Filing.Rolls)
	}
	stranger := keys.Ticket{Fleet: ticket.Fleet, Site: awaiting, Granting: keys.NewSecret(rand.Reader)}
	if filed := f.draft(machine(stranger).Statements...); filed.Publishes() || len(filed.Filing.Rolls) > 0 {
		t.Errorf("a grant by no known key is kept: %v", filed.Changes)
	}
}

func TestAFilingThatAnotherHasOvertakenLosesNoRevocation(t *testing.T) {
	f := newFiler(t, func([]message.Member) {})
	ticket := f.ticket(awaiting)
	first := machine(ticket)
	f.save(f.draft(first.Statements...))
	revocation := authority.State(signing.Claim{Keys: &signing.KeyChange{Fleet: ticket.Fleet, Site: awaiting, Machines: []signing.Key{first.Keys[0].Public()}}})
	joins, alsoJoins, revokes := f.draft(machine(ticket).Statements...), f.draft(machine(ticket).Statements...), f.draft(revocation)
	f.save(joins)
	for name, late := range map[string]amend.Filed{"a join": alsoJoins, "a revocation": revokes} {
		if refusal := f.save(late).Refusal; refusal == nil || !ledger.Overtaken(refusal) {
			t.Errorf("%s that was drafted before another: %v", name, refusal)
		}
	}
}

func TestAnOperatorIsRefusedWhatWouldCutASiteOff(t *testing.T) {
	state := func(f filer, change signing.KeyChange, by keys.Authority) error {
		if change.Fleet == (signing.Key{}) {
			change.Fleet = authority.Public()
		}
		_, err := amend.State(f.Ledger, f.root, []signing.Statement{by.State(signing.Claim{Keys: &change})}, 1)
		return err
	}
	f, other := newFiler(t, func([]message.Member) {}), keys.SeededAuthority(99)
	site, _ := f.Fleet().Charter.Member(derived)
	endDerived := signing.KeyChange{Site: derived, Revoke: []signing.Key{site.Keys.Signing}}
	expect(t, "its only key", state(f, endDerived, authority), "no good member and no ticket")
	expect(t, "a stranger's word", state(f, signing.KeyChange{Site: derived, Rotation: 1}, other), "not one of the fleet's signers")
	expect(t, "another fleet's", state(f, signing.KeyChange{Fleet: other.Public(), Site: derived, Rotation: 1}, authority), "another fleet")
	expect(t, "no site", state(f, signing.KeyChange{Site: 99, Rotation: 1}, authority), "node number 99")
	f.save(f.draft(f.ticket(derived).Chain...))
	expect(t, "once it has a ticket", state(f, endDerived, authority), "")

	f = newFiler(t, func(members []message.Member) { members[2].Level = level.Third })
	expect(t, "a site that may go back", state(f, signing.KeyChange{Site: derived, Rotation: 1}, authority), "b is at level 3")
	expect(t, "the ground of that site", state(f, signing.KeyChange{Site: 1, Rotation: 1}, authority), "b is at level 3")
	expect(t, "its neighbour", state(f, signing.KeyChange{Site: 4, Rotation: 1}, authority), "")
}

func TestATicketIsRefusedWhereANeighbourCouldNotFollowItsKey(t *testing.T) {
	f := newFiler(t, func(members []message.Member) { members[3].Role, members[3].Level = message.Relay, level.Third })
	grant := func(site contact.Node) error {
		filed, err := amend.State(f.Ledger, f.root, f.ticket(site).Chain, 1)
		if err == nil {
			f.save(filed)
		}
		return err
	}
	expect(t, "a new site's first", grant(awaiting), "")
	expect(t, "its second", grant(awaiting), "c is at level 3")
	expect(t, "one for a site that init wrote", grant(derived), "c is at level 3")
}

func TestARetiredSiteKeepsWhatIsRenewedForIt(t *testing.T) {
	f, ops := newFiler(t, func([]message.Member) {}), keys.NewSecret(rand.Reader).Signer()
	signer := signing.Signer{Name: "ops", Key: ops.PublicKey().Marshal()}
	ended := signing.Certificate{Place: "machine/3"}
	change := signing.Claim{Keys: &signing.KeyChange{Fleet: authority.Public(), Site: derived, Certificates: []signing.Certificate{ended}}}
	revocation, _ := signing.Sign(ops, change)
	f.save(f.draft(authority.State(signing.Claim{Grant: &signer}), revocation))
	site, _ := f.Fleet().Charter.Member(derived)
	charter, fleet := f.Fleet().Charter.Without(f.Fleet().Spec, derived)
	f.Do(ledger.Command{Caller: &ledgertest.Admin, Amend: &ledger.Amendment{Revision: f.Fleet().Revision, Fleet: fleet, Charter: &charter, Remarks: ledger.Remarks{Former: []message.Member{site}}}})

	if signed := amend.Signed(f.Ledger, signer); len(signed) != 1 {
		t.Errorf("the signer has spoken of the sites %v", signed)
	}
	filed, err := amend.State(f.Ledger, f.root, []signing.Statement{authority.State(signing.Claim{Revoke: &signer}), authority.State(change)}, 1)
	if err != nil {
		t.Fatal(err)
	}
	draft := filed.On(fleet, charter)
	if !f.root.Rules(draft.Charter.Ground().Statements).Roll(site.Origin(), draft.Former[0].Statements).Ends(ended) {
		t.Error("it would come back with the stolen machine")
	}
}
