// Package amend works out what a new contact plan or fleet would change, and
// what an operator should know before applying it.
package amend

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// horizon is how far ahead two plans are compared, since one may repeat for ever.
const horizon = 30 * 24 * time.Hour

// mostLinks are listed one by one among the changes.
const mostLinks = 200

// Draft is a fleet and its charter as they would be. The charter keeps its old version.
type Draft struct {
	api.Amendment
	Fleet   spec.Fleet
	Charter message.Charter
	// Epoch is a new plan's. Whole is set if the fleet was applied, and not only its plan or levels.
	Epoch time.Time
	Whole bool
	// Recalled is set if it has only revocations that a restore had lost.
	Recalled bool
	// Raises is set if it has only higher levels.
	Raises bool
	// Former and Uncounted, unless they are nil, replace those of Facts.
	Former    []message.Member
	Uncounted []string
	// Awaited, unless it is nil, replaces the fleet's.
	Awaited map[string]ledger.Awaited
	// Edits, unless it is nil, replaces that of Facts.
	Edits *ledger.Edits
	// Layouts, unless they are nil, replace those of Facts.
	Layouts map[contact.Node]spec.Layout
	// Filing, if set, is saved with the draft.
	Filing *ledger.Filing
}

func newDraft(fleet spec.Fleet, charter message.Charter) Draft {
	return Draft{Amendment: api.Amendment{Changes: []string{}, Warnings: []string{}}, Fleet: fleet, Charter: charter}
}

func (d *Draft) change(format string, args ...any) {
	d.Changes = append(d.Changes, fmt.Sprintf(format, args...))
}

func (d *Draft) warn(format string, args ...any) {
	d.Warnings = append(d.Warnings, fmt.Sprintf(format, args...))
}

func (d *Draft) name(node contact.Node) string {
	if member, ok := d.Charter.Member(node); ok {
		return member.Name
	}
	return fmt.Sprintf("node %d", node)
}

// difference is how one link's coming contacts change.
type difference struct {
	added, dropped int
	first          time.Time
}

// Plan drafts a file's replacement of the contact plan from its first contact on.
// With merge it replaces only the links that it names, over the time that it spans. old is the charter's.
// behind are the sites that have yet to confirm old.
func Plan(fleet spec.Fleet, charter message.Charter, old, file *contact.Plan, merge bool, now time.Time, behind ...contact.Node) (Draft, error) {
	if file.OnlyAdds() && !merge {
		return Draft{}, api.Errorf(api.Invalid, "the file is marked %s, so it is no whole plan; apply it with --merge", contact.AddsMark)
	} else if file.OnlyAdds() && len(file.Nodes()) == 0 {
		return newDraft(fleet, charter), nil
	}
	splice, takesOver := old.FollowedBy, now
	start, end := file.Span()
	if merge {
		splice = old.Merge
	} else if start.After(now) {
		takesOver = start
	}
	var needed []contact.Link
	repeats := file.Schedule().Period > 0
	plan, err := splice(file, now)
	if err == nil {
		needed = lifelines(charter, old, plan, behind, now)
		plan, err = plan.WithBygone(old, needed, now)
	}
	if err != nil {
		return Draft{}, api.Errorf(api.Invalid, "%v", err)
	}
	draft := newDraft(fleet, charter)
	if !charter.InheritsPlan() && slices.Equal(file.Schedule().Contacts, old.Schedule().Contacts) && slices.Equal(file.Schedule().Metered, old.Schedule().Metered) && old.Schedule().Period == file.Schedule().Period {
		return draft, nil
	}
	if merge && !repeats && !end.After(now) {
		return Draft{}, api.Errorf(api.Invalid, "the file has no contact after %s; check its times and --epoch", stamp(now))
	}
	if !draft.reachesAny(plan, takesOver) {
		return Draft{}, api.Errorf(api.Invalid, "the plan has no contact from the ground to any site after %s; check its node numbers and --epoch", stamp(now))
	}
	if merge && !repeats && !file.OnlyAdds() {
		draft.checkEnds(old, file, now)
	}
	draft.Charter.Plan = plan.Encode()
	if bytes.Equal(draft.Charter.Plan, charter.Plan) {
		return draft, nil
	}
	if size := len(draft.Charter.Plan); size > contact.MaxSize {
		return Draft{}, api.Errorf(api.Invalid, "the plan would have %d contacts in %v, and the limit is %v; plan less far ahead, or mark one period with "+contact.RepeatMark,
			len(plan.Schedule().Contacts), units.Size(size), units.Size(contact.MaxSize))
	}
	if keeps := len(plan.Schedule().Contacts) > len(file.Schedule().Contacts); keeps && charter.InheritsPlan() {
		draft.warn("the contacts that this file leaves in place are from before a restore or vouching, and replace any that the sites have had since; check them with `lodestar contacts get`")
	} else if charter.InheritsPlan() {
		draft.warn("the changes are counted from a plan from before a restore or vouching; this file also replaces any that the sites have had since")
	}
	routes := draft.routes(plan.WithBearers(charter.Bearers()), charter.Ground().Node, now)
	differences := compare(old, plan, now)
	changesFrom := map[contact.Node]time.Time{}
	for k, link := range slices.SortedFunc(maps.Keys(differences), contact.Link.Compare) {
		d := differences[link]
		if k < mostLinks && file.OnlyAdds() {
			draft.change("%s to %s: %d contacts lengthened or added, from %s", draft.name(link.From), draft.name(link.To), d.added, stamp(d.first))
		} else if k < mostLinks {
			draft.change("%s to %s: %d contacts added and %d dropped, from %s", draft.name(link.From), draft.name(link.To), d.added, d.dropped, stamp(d.first))
		} else if k == mostLinks {
			draft.change("%d more directions change", len(differences)-k)
		}
		changesFrom[link.From] = earlier(changesFrom[link.From], d.first)
	}
	draft.compareMarks(old, plan, file, merge)
	draft.comparePeriods(old, plan, needed, merge)
	if len(draft.Changes) == 0 {
		draft.change("no contact of the next %d days changes", horizon/(24*time.Hour))
	}
	for _, node := range plan.Nodes() {
		if _, known := charter.Member(node); !known {
			draft.warn("node %d is in the plan but not in the fleet", node)
		}
	}
	draft.checkReach(plan, takesOver)
	for _, member := range charter.Members {
		// A sender that has the new plan follows it, so the plan spreads by its own contacts.
		arrives, reached := routes.Arrival(member.Node)
		if first, changes := changesFrom[member.Node]; changes && reached && member.Role != message.Ground && arrives.After(first) {
			draft.warn("%s gets this plan too late: at %s, while its own contacts change from %s", member.Name, stamp(arrives), stamp(first))
		}
	}
	return draft, nil
}

// lifelines lists the links that a plan drops, and that may be the only ones which a site knows: it is being moved
// to other neighbours, or is behind. One behind a firewall or NAT hears only those that it calls.
func lifelines(charter message.Charter, old, plan *contact.Plan, behind []contact.Node, now time.Time) (links []contact.Link) {
	has := func(p *contact.Plan, from, to contact.Node, after time.Time) bool {
		_, ok := p.Next(from, to, after)
		return ok
	}
	needs := map[contact.Node]bool{}
	for _, node := range behind {
		needs[node] = true
	}
	for _, node := range old.Nodes() {
		// A site calls on the links that have contacts to come, or on all if none has.
		called := slices.DeleteFunc(slices.Clone(old.Neighbours(node)), func(to contact.Node) bool { return !has(old, node, to, now) })
		if len(called) == 0 {
			called = old.Neighbours(node)
		}
		stays := slices.ContainsFunc(called, func(to contact.Node) bool { return has(plan, node, to, contact.Dawn) })
		needs[node] = (needs[node] || !stays) && len(plan.Neighbours(node)) > 0
	}
	return slices.DeleteFunc(slices.Clone(old.Links()), func(l contact.Link) bool {
		if has(plan, l.From, l.To, contact.Dawn) || !needs[l.From] && !needs[l.To] {
			return true
		}
		_, from := charter.Member(l.From)
		_, to := charter.Member(l.To)
		return !from || !to
	})
}

// checkEnds warns of contacts that stay because they lie outside a merged file's span, if the file
// repeats others of their link. It may be an edited copy, from which they were meant to be deleted.
func (d *Draft) checkEnds(old, file *contact.Plan, now time.Time) {
	start, end := file.Span()
	for _, l := range file.Links() {
		was := appendComing(nil, old, l, now)
		at := slices.IndexFunc(was, func(c contact.Contact) bool { return !c.End.After(start) || !c.Start.Before(end) })
		if at >= 0 && len(d.Warnings) < mostLinks && count(was, appendComing(nil, file, l, now)).dropped < len(was) {
			d.warn("%s to %s keeps its contacts outside the time that the file spans, such as that at %s", d.name(l.From), d.name(l.To), stamp(was[at].Start))
		}
	}
}

// compareMarks notes the file's links that become metered or free, and those that cannot be free yet.
func (d *Draft) compareMarks(old, plan, file *contact.Plan, merge bool) {
	start, _ := file.Span()
	for _, l := range file.Links() {
		switch was, is := old.Metered(l.From, l.To), plan.Metered(l.From, l.To); {
		case len(d.Changes)+len(d.Warnings) > 2*mostLinks:
			return
		case is && !was:
			d.change("%s to %s: metered from now on", d.name(l.From), d.name(l.To))
		case was && !is:
			d.change("%s to %s: no longer metered", d.name(l.From), d.name(l.To))
		case is && !merge && !file.Metered(l.From, l.To):
			d.warn("%s to %s stays metered, as its contacts before %s are; apply this file again then", d.name(l.From), d.name(l.To), stamp(start))
		}
	}
}

// comparePeriods is given the lifelines, which a plan that repeats cannot keep.
func (d *Draft) comparePeriods(old, plan *contact.Plan, needed []contact.Link, merge bool) {
	was, is := old.Schedule().Period, plan.Schedule().Period
	switch {
	case is > 0 && is != was:
		d.change("the plan repeats every %v", is)
	case is == 0 && was > 0 && merge:
		d.warn("the plan no longer repeats: it is written out until 30 days after this file; to keep it repeating, merge a file that has %s", contact.RepeatMark)
	case is == 0 && was > 0:
		d.change("the plan no longer repeats")
	}
	if is == 0 {
		return
	}
	for _, l := range needed[:min(len(needed), mostLinks)] {
		d.warn("%s to %s is dropped, and may be the only way that one of them knows; give it a contact until both have this plan", d.name(l.From), d.name(l.To))
	}
}

func (d *Draft) routes(plan *contact.Plan, from contact.Node, now time.Time) contact.Routes {
	relays := map[contact.Node]bool{}
	for _, member := range d.Charter.Members {
		relays[member.Node] = member.Role == message.Relay
	}
	return plan.Earliest(contact.Query{From: from, At: now, Forwards: func(node contact.Node) bool { return relays[node] }})
}

func (d *Draft) reachesAny(plan *contact.Plan, from time.Time) bool {
	routes := d.routes(plan.WithBearers(d.Charter.Bearers()), d.Charter.Ground().Node, from)
	return slices.ContainsFunc(d.Charter.Members, func(m message.Member) bool { return len(routes.Path(m.Node)) > 0 })
}

// checkReach warns of each site that the plan cuts off, either way.
func (d *Draft) checkReach(plan *contact.Plan, now time.Time) {
	plan, ground := plan.WithBearers(d.Charter.Bearers()), d.Charter.Ground().Node
	routes := d.routes(plan, ground, now)
	router := d.Charter.Router(plan)
	for _, member := range d.Charter.Members {
		if member.Node == ground {
			continue
		}
		if arrives, ok := routes.Arrival(member.Node); !ok {
			d.warn("no planned contact reaches %s", member.Name)
		} else if _, ok := router.Arrival(member.Node, ground, arrives); !ok {
			d.warn("no planned contact leads back from %s", member.Name)
		}
	}
}

func compare(old, plan *contact.Plan, now time.Time) map[contact.Link]difference {
	differences := map[contact.Link]difference{}
	var was, is []contact.Contact
	for _, link := range slices.Compact(slices.SortedFunc(slices.Values(append(old.Links(), plan.Links()...)), contact.Link.Compare)) {
		was, is = appendComing(was[:0], old, link, now), appendComing(is[:0], plan, link, now)
		d := count(was, is)
		d.first = firstChange(whole(was), whole(is))
		if !d.first.IsZero() {
			differences[link] = d
		}
	}
	return differences
}

// appendComing lists what is left of a link's contacts, up to the horizon.
func appendComing(contacts []contact.Contact, plan *contact.Plan, link contact.Link, now time.Time) []contact.Contact {
	until := now.Add(horizon)
	for c := range plan.Contacts(link.From, link.To, now) {
		if c.Start.After(until) {
			break
		}
		if c.Start.Before(now) {
			c.Start = time.UnixMilli(now.UnixMilli()).UTC()
		}
		contacts = append(contacts, c)
	}
	return contacts
}

func count(was, is []contact.Contact) (d difference) {
	for len(was)+len(is) > 0 {
		switch {
		case len(was) > 0 && len(is) > 0 && was[0] == is[0]:
			was, is = was[1:], is[1:]
		case len(is) == 0 || len(was) > 0 && was[0].Start.Before(is[0].Start):
			was, d.dropped = was[1:], d.dropped+1
		default:
			is, d.added = is[1:], d.added+1
		}
	}
	return d
}

// whole joins, in place, the contacts that are only one that was split.
func whole(contacts []contact.Contact) []contact.Contact {
	joined := contacts[:0]
	for _, c := range contacts {
		if k := len(joined) - 1; k >= 0 && joined[k].End.Equal(c.Start) && joined[k].Rate == c.Rate && joined[k].Delay == c.Delay {
			joined[k].End = c.End
		} else {
			joined = append(joined, c)
		}
	}
	return joined
}

// firstChange is zero if there is none. A contact that is cut short is the same until then.
func firstChange(was, is []contact.Contact) time.Time {
	for len(was) > 0 && len(is) > 0 && was[0] == is[0] {
		was, is = was[1:], is[1:]
	}
	switch {
	case len(was)+len(is) == 0:
		return time.Time{}
	case len(was) == 0 || len(is) == 0:
		return slices.Concat(was, is)[0].Start
	case was[0].Start.Equal(is[0].Start) && was[0].Rate == is[0].Rate && was[0].Delay == is[0].Delay:
		return earlier(was[0].End, is[0].End)
	}
	return earlier(was[0].Start, is[0].Start)
}

// earlier passes over a zero time.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
