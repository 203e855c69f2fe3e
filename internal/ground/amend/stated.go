package amend

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// State is File for an operator, who is told of a statement that would have no effect, or would cut a site off.
func State(book *ledger.Ledger, root Root, statements []signing.Statement, now int64) (Filed, error) {
	charter := book.Fleet().Charter
	before := root.Rules(charter.Ground().Statements)
	after, sites := before.With(statements...), newRoster(slices.Concat(book.Fleet().Former, charter.Members))
	for _, statement := range statements {
		if err := checkStatement(statement, after, charter, sites); err != nil {
			return Filed{}, err
		}
	}
	if err := checkSigners(before, after); err != nil {
		return Filed{}, err
	}
	filed := File(book, root, statements, now)
	for _, site := range charter.Members {
		if was, touched := filed.before[site.Node]; touched {
			if err := checkReach(site, was, filed.after[site.Node], charter); err != nil {
				return Filed{}, err
			}
		}
	}
	return filed, nil
}

func checkStatement(statement signing.Statement, rules signing.Rules, charter message.Charter, sites roster) error {
	claim, by, err := statement.Open()
	switch {
	case err != nil:
		return api.Errorf(api.Invalid, "the statement is refused: %v", err)
	case !by.Is(rules.Root) && (claim.Keys == nil || claim.Revoke != nil):
		return api.Errorf(api.Forbidden, "only this fleet's authority.key grants and revokes signers")
	case claim.Grant != nil && slices.ContainsFunc(rules.Revoked, claim.Grant.Is):
		return api.Errorf(api.Conflict, "that key was revoked, and cannot come back; make another")
	case claim.Keys == nil:
		return nil
	}
	site := sites.numbered[claim.Keys.Site]
	switch _, err := rules.Find(by); {
	case err != nil:
		return api.Errorf(api.Forbidden, "the statement is refused: %v", err)
	case claim.Keys.Fleet != rules.Fleet():
		return api.Errorf(api.Forbidden, "the statement is about another fleet")
	case site == nil:
		return api.Errorf(api.NotFound, "no site of the fleet has node number %d", claim.Keys.Site)
	case !by.Is(rules.Root) && site.Origin().NeedsRoot(*claim.Keys):
		return api.Errorf(api.Forbidden, "only this fleet's authority.key grants and revokes the ground's keys")
	case !KeepsRolls(*site) || !KeepsRolls(charter.Ground()):
		return tooOld(*site)
	}
	return nil
}

func tooOld(site message.Member) error {
	return api.Errorf(api.Conflict, "%s is at level %v, which has no tickets and cannot follow a change of keys; upgrade it, and run `lodestar levels raise %[1]s`", site.Name, site.Level)
}

// checkReach refuses a change after which nobody could be given the site's key, or a neighbour could not follow it.
func checkReach(site message.Member, before, after signing.Roll, charter message.Charter) error {
	if len(before.Recipients()) > 0 && len(after.Recipients()) == 0 {
		return api.Errorf(api.Conflict, "%s would be left with no good member and no ticket; make it a new ticket first, or revoke the whole site", site.Name)
	}
	// The ground draws a key for a new ticket too, at the latest when a node joins with it. Only a site's first needs none.
	gains := !keys.AwaitsTicket(site) && slices.ContainsFunc(after.Recipients(), func(to signing.Key) bool { return !slices.Contains(before.Recipients(), to) })
	if slices.Equal(before.Ended(), after.Ended()) && before.Rotation == after.Rotation && !gains {
		return nil
	}
	for _, other := range charter.Members {
		// Any relay may come to carry a cluster's traffic.
		if !KeepsRolls(other) && (site.Role != message.Cluster || other.Role == message.Relay) {
			return tooOld(other)
		}
	}
	return nil
}

// Signed lists the sites whose rolls have a statement of a signer's, also those that have left the fleet.
func Signed(book *ledger.Ledger, signer signing.Signer) (sites []contact.Node) {
	for roll := range ledger.Rolls(book) {
		if slices.ContainsFunc(roll.Statements, func(s signing.Statement) bool { return s.IsBy(signer) }) {
			sites = append(sites, roll.Node)
		}
	}
	return sites
}
