package amend

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// compareBearers notes what changes of a site's bearers, and gives those that stay their grants.
func (d *Draft) compareBearers(was, is message.Member) {
	if !slices.Equal(was.Public, is.Public) {
		d.change("%s: public addresses %v, from %v", is.Name, is.Public, was.Public)
	}
	if was.Carrier.Name != is.Carrier.Name {
		d.change("%s: carrier %s, from %s", is.Name, cmp.Or(is.Carrier.Name, "none"), cmp.Or(was.Carrier.Name, "none"))
	}
	changes := len(d.Changes)
	for i := range is.Bearers {
		b := &is.Bearers[i]
		at := slices.IndexFunc(was.Bearers, func(old contact.Bearer) bool { return old.Name == b.Name })
		b.Grants = nil
		if at < 0 {
			d.change("%s: add bearer %s, to %s", is.Name, b.Name, d.name(b.Hub))
		} else {
			b.Grants = was.Bearers[at].Grants
			if old := was.Bearers[at]; !reflect.DeepEqual(ownTerms(*b), ownTerms(old)) {
				d.change("%s: change bearer %s", is.Name, b.Name)
			} else if b.Budget != old.Budget && b.Carrier == old.Carrier {
				d.change("%s: its own part of %s is %s, from %s", is.Name, b.Carrier.Name, units.Size(b.Budget.Bytes), units.Size(old.Budget.Bytes))
			}
		}
	}
	for _, old := range was.Bearers {
		if !slices.ContainsFunc(is.Bearers, func(b contact.Bearer) bool { return b.Name == old.Name }) {
			d.change("%s: remove bearer %s", is.Name, old.Name)
		}
	}
	if len(d.Changes) == changes && !slices.EqualFunc(was.Bearers, is.Bearers, func(a, b contact.Bearer) bool { return a.Name == b.Name }) {
		d.change("%s: reorder its bearers", is.Name)
	}
}

// checkBearers refuses a change that could cut a site off, or have it spend a budget twice.
// A site takes up its new bearers at once, and only they could bring it a correction.
func (d *Draft) checkBearers(old roster, plan *contact.Plan, forced []string, byRoot bool, facts Facts, now time.Time) error {
	for _, is := range d.Charter.Members {
		was, force := old.numbered[is.Node], slices.Contains(forced, is.Name)
		if was == nil || force && byRoot {
			continue
		}
		var working []string
		stays, anyAnswers := false, slices.ContainsFunc(was.Bearers, facts.answers)
		for _, b := range was.Bearers {
			way := facts.wayOf(b)
			at := slices.IndexFunc(is.Bearers, func(next contact.Bearer) bool {
				return next.Via == b.Via && slices.Equal(next.SeenFrom, b.SeenFrom)
			})
			_, used := fleet.Count(b, way, now)
			if force { // a token may start a count again
				used = 0
			}
			named := func(next contact.Bearer) bool { return next.Name == b.Name }
			if at >= 0 && used > 0 && is.Bearers[at].Budget.Bytes > 0 && !slices.ContainsFunc(is.Bearers, named) {
				return api.Errorf(api.Conflict, "%s of %s has used %s this %s, and as %s it would start from nothing; keep its name, or give --force-bearers %[2]s",
					b.Name, is.Name, units.Size(used), b.Budget.Unit(), is.Bearers[at].Name)
			}
			if same := slices.IndexFunc(is.Bearers, named); same >= 0 && used > 0 && is.Bearers[same].Budget.Bytes > 0 && is.Bearers[same].Hub != b.Hub {
				return api.Errorf(api.Conflict, "%s of %s has used %s this %s, and at %s it would start from nothing; take that much off its budget for now, and give --force-bearers %[2]s",
					b.Name, is.Name, units.Size(used), b.Budget.Unit(), d.name(is.Bearers[same].Hub))
			}
			if facts.answers(b) || !anyAnswers && !way.State.Failed() {
				working = append(working, b.Name)
				// A wrong seenFrom needs correcting only at the hub.
				stays = stays || slices.ContainsFunc(is.Bearers, func(next contact.Bearer) bool {
					return next.Hub == b.Hub && next.Via == b.Via && (next.Proxy == b.Proxy || !way.TLS)
				})
			}
		}
		planned := slices.ContainsFunc(plan.Neighbours(is.Node), func(peer contact.Node) bool {
			_, ahead := plan.Next(peer, is.Node, now)
			// Beside a bearer, a planned IP link to the same hub is not used.
			return ahead && !slices.ContainsFunc(is.Bearers, func(b contact.Bearer) bool { return b.Hub == peer })
		})
		if len(working) > 0 && !stays && !planned {
			return api.Errorf(api.Conflict, "%s would keep none of the ways that reach it now (%s), so a slip would cut it off until someone goes there. "+
				"Add the new bearer first, and wait until `lodestar links` shows it up, or apply the fleet's directory with --force-bearers %[1]s", is.Name, strings.Join(working, ", "))
		}
		if len(was.Bearers) == 0 && len(is.Bearers) > 0 && !planned {
			d.warn("%s will leave its planned IP link; if `lodestar links` shows no bearer up, correct them before either end restarts", is.Name)
		}
	}
	return nil
}

func (f Facts) wayOf(b contact.Bearer) link.Way {
	way, _ := fleet.WayOf(f.Ways[contact.Link{From: b.Hub, To: b.Site}], b.Name)
	return way
}

// answers reports whether a bearer is known to work. One that is spent, or has never been tried, only has not failed.
func (f Facts) answers(b contact.Bearer) bool {
	way := f.wayOf(b)
	return way.State == link.Up || way.Answered
}

// mostGrants bounds those of one bearer in one period, since the charter carries them.
const mostGrants = 100

// Spend drafts an exception to a bearer's terms. links has the site's, with their counts. coming is Ledger.Coming.
func Spend(sites spec.Fleet, charter message.Charter, input api.Spending, links []api.Link, coming map[string]int64, now time.Time) (Draft, error) {
	draft := newDraft(sites, charter)
	draft.Charter.Members = slices.Clone(charter.Members)
	site := slices.IndexFunc(charter.Members, func(m message.Member) bool { return m.Name == input.Site })
	if site < 0 {
		return Draft{}, api.Errorf(api.NotFound, "there is no site named %q", input.Site)
	}
	member := &draft.Charter.Members[site]
	at := slices.IndexFunc(member.Bearers, func(b contact.Bearer) bool { return b.Name == input.Bearer })
	shown := slices.IndexFunc(links, func(l api.Link) bool { return l.Site == input.Site && l.Bearer == input.Bearer })
	if at < 0 || shown < 0 {
		return Draft{}, api.Errorf(api.NotFound, "%s has no bearer named %q", input.Site, input.Bearer)
	}
	member.Bearers = slices.Clone(member.Bearers)
	b := &member.Bearers[at]
	period := b.Budget.Period(now)
	b.Grants = slices.DeleteFunc(slices.Clone(b.Grants), func(g contact.Grant) bool { return g.Period != period })
	switch {
	case input.Bytes <= 0 || input.Bytes > int64(spec.MostBudget):
		return Draft{}, api.Errorf(api.Invalid, "the bytes to spend must be from 1 to %v", spec.MostBudget)
	case !b.Restricted():
		return Draft{}, api.Errorf(api.Conflict, "%s has no cost, budget or carries, so it takes all work already", b.Name)
	case len(b.Grants) >= mostGrants:
		return Draft{}, api.Errorf(api.Conflict, "%s has had %d exceptions this %s; change its terms in the fleet file", b.Name, mostGrants, b.Budget.Unit())
	}
	b.Grants = b.WithGrant(contact.Grant{Period: period, Bytes: input.Bytes, App: input.App}, links[shown].Used, func(app string) int64 {
		return fleet.Work{Bytes: coming[app]}.OnLink()
	})
	change := fmt.Sprintf("%s: spend %s on %s for %s", input.Site, units.Size(input.Bytes), b.Name, cmp.Or(input.App, "any app"))
	if b.Paid() {
		change += ", at a cost of up to " + units.Money(b.Price(input.Bytes))
	}
	draft.change("%s", change)
	if b.Budget.Bytes > 0 {
		draft.change("%s: the budget of %s is %s this %s", input.Site, b.Name, units.Size(b.Allowance(period)), b.Budget.Unit())
	}
	if state := links[shown].State; b.Budget.Bytes > 0 && state != link.Up.String() && state != link.Standby.String() {
		draft.warn("%s is %s, so %s calls on it seldom, and this takes effect only at its next call", b.Name, state, input.Site)
	}
	return draft, nil
}
