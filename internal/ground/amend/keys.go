package amend

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// mostStatements bounds the root's, since every site is sent them all.
const mostStatements = 200

// Root checks what the fleet's root has signed.
type Root interface {
	Rules([]signing.Statement) signing.Rules
	Endorses(message.Member) bool
	EndorsesMembers(members, signature []byte) bool
}

// ShutOut drafts the revocation of a whole site.
func ShutOut(fleet spec.Fleet, charter message.Charter, statement signing.Statement, node contact.Node, facts Facts, now time.Time) (Draft, error) {
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Former = slices.Clone(charter.Members), append([]message.Member{}, facts.Former...)
	signer, err := facts.Root.Rules(charter.Ground().Statements).CheckShutOut(statement, node)
	if err != nil {
		return Draft{}, api.Errorf(api.Forbidden, "the revocation is refused: %v", err)
	}
	err = draft.shutOut(charter, node, signer, facts, now)
	return draft, err
}

// state adds the root's statements to the ground's entry, which every site gets.
func (d *Draft) state(ground message.Member, root Root, statements []signing.Statement) error {
	before := root.Rules(ground.Statements)
	after := before.With(statements...)
	d.Charter.Members[slices.IndexFunc(d.Charter.Members, func(m message.Member) bool { return m.Role == message.Ground })].Statements = signing.Union(ground.Statements, after.Statements)
	d.describeSigners(before, after)
	return checkSigners(before, after)
}

func checkSigners(before, after signing.Rules) error {
	switch {
	case len(after.Statements) == len(before.Statements):
		return nil
	case len(after.Statements) > mostStatements && len(after.Revoked) == len(before.Revoked):
		return api.Errorf(api.Conflict, "a fleet has at most %d grants of signers and changes of `signed`", mostStatements)
	}
	if err := after.CheckNames(); err != nil {
		return api.Errorf(api.Conflict, "%v", err)
	}
	return nil
}

func (d *Draft) describeSigners(before, after signing.Rules) {
	for _, signer := range after.Signers {
		if !slices.ContainsFunc(before.Signers, signer.Is) {
			d.change("%s may sign, with %s", signer.Name, signer.Fingerprint())
		}
	}
	for _, signer := range after.Revoked {
		if !slices.ContainsFunc(before.Revoked, signer.Is) {
			d.change("revoke the signer %s, with %s", signer.Name, signer.Fingerprint())
			d.warn("what %s has signed goes on running, but no site that has heard of this begins it anew", signer.Name)
		}
	}
	if was, is := before.Policy.Signed, after.Policy.Signed; !slices.Equal(was, is) {
		d.change("signed: %v, from %v", is, was)
		if slices.Contains(is, spec.Privileged) && !slices.Contains(was, spec.Privileged) {
			d.warn("privileged apps that are not signed go on running, but cannot be rolled back to or restored on a site that has lost its disks; sign them and deploy them again")
		}
	}
}

// shutOut bars a site that is or was in the fleet.
func (d *Draft) shutOut(old message.Charter, node contact.Node, by signing.Signer, facts Facts, now time.Time) error {
	is := func(m message.Member) bool { return m.Node == node }
	known := slices.Concat(old.Members, facts.Former)
	at := slices.IndexFunc(known, is)
	switch {
	case slices.Contains(old.Retired, node):
		return nil
	case at < 0:
		return api.Errorf(api.NotFound, "no site has had node number %d", node)
	case known[at].Role == message.Ground:
		return api.Errorf(api.Invalid, "the ground cannot be revoked; replace its key")
	}
	if err := d.bar(node, facts, now); err != nil {
		return err
	}
	d.change("revoke %s %s for good, as signed by %s", known[at].Role, known[at].Name, by.Name)
	return nil
}

// Recall drafts the revocations that the sites have given back to a restored ground.
func Recall(fleet spec.Fleet, charter message.Charter, revoked message.Revoked, facts Facts, now time.Time) (Draft, error) {
	draft := newDraft(fleet, charter)
	draft.Charter.Members, draft.Former, draft.Recalled = slices.Clone(charter.Members), append([]message.Member{}, facts.Former...), true
	for _, node := range revoked.Sites {
		if slices.Contains(charter.Retired, node) {
			continue
		}
		if err := draft.bar(node, facts, now); err != nil {
			return Draft{}, err
		}
		draft.change("node %d was revoked for good after the backup", node)
	}
	rules := facts.Root.Rules(charter.Ground().Statements)
	draft.Charter = draft.Charter.WithStatements(revoked.Statements)
	draft.describeSigners(rules, rules.With(revoked.Statements...))
	if len(draft.Changes) == 0 && !charter.Revoked().Covers(revoked) {
		draft.change("the ground's keys were changed after the backup")
	}
	return draft, nil
}

// bar retires a site, unless that is done, and lists its number among those that no node will ever believe again.
func (d *Draft) bar(node contact.Node, facts Facts, now time.Time) error {
	old := d.Charter
	was, _ := old.Member(node)
	d.Charter, d.Fleet = d.Charter.Without(d.Fleet, node)
	plan, err := contact.Decode(old.Plan)
	if err != nil {
		return err
	}
	if err := d.retire(old, plan, api.NewFleet{Retire: []string{was.Name}}, facts, now); err != nil {
		return err
	}
	d.Former = slices.DeleteFunc(d.Former, func(m message.Member) bool { return m.Node == node })
	d.Charter.Retired = slices.Compact(slices.Sorted(slices.Values(append(slices.Clip(d.Charter.Retired), node))))
	return nil
}
