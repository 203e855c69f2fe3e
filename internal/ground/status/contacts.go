package status

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// mostContacts bounds one answer.
const mostContacts = 50_000

var errPlanBehind = api.Errorf(api.Unavailable, "the newest contact plan has not reached this replica")

// Contacts lists those that are open or open within a time, in order of start.
// A site's name, unless empty, keeps only those to and from it.
func (v View) Contacts(site string, within time.Duration) ([]api.Contact, error) {
	if site != "" && !slices.ContainsFunc(v.Ledger.Fleet().Spec.Sites(), func(s spec.Site) bool { return v.name(s.Node) == site }) {
		return nil, api.Errorf(api.NotFound, "there is no site named %q", site)
	}
	if v.Network.Charter().Version < v.Ledger.Fleet().Charter.Version {
		return nil, errPlanBehind
	}
	type window struct {
		link  contact.Link
		start int64
	}
	loads := map[window][]schedule.Cargo{}
	for _, load := range v.Network.Loads() {
		// An open contact may have begun earlier or later than planned.
		c := load.Contact
		if planned, ok := v.Network.Plan().Next(c.From, c.To, c.Start); ok && planned.Start.Before(c.End) {
			loads[window{c.Link(), planned.Start.UnixMilli()}] = load.Cargo
		}
	}
	contacts, sharers, links := []api.Contact{}, v.sharers(), map[contact.Link]bool{}
	for planned := range Windows(v.Network.Plan(), v.now, v.now.Add(within)) {
		from, to := v.name(planned.From), v.name(planned.To)
		if from == "" || to == "" || !v.seesLink(planned.Link()) || (site != "" && site != from && site != to) || !v.excerpt.finds(from, to) {
			continue
		}
		links[planned.Link()] = true
		if v.excerpt.Links > 0 && len(links) > v.excerpt.Links {
			break
		}
		if len(contacts) == mostContacts {
			return nil, api.Errorf(api.Invalid, "more than %d contacts match; ask for one site, or a shorter time", mostContacts)
		}
		entry := api.Contact{From: from, To: to, Start: planned.Start.UTC(), End: planned.End.UTC(), Rate: planned.Rate, DelaySeconds: planned.Delay.Seconds()}
		entry.Cargo, entry.Booked = v.stow(nil, loads[window{planned.Link(), planned.Start.UnixMilli()}])
		for i, cargo := range entry.Cargo {
			entry.Cargo[i].Also = sharers[[4]string{from, to, cargo.App, cargo.Cluster}]
		}
		entry.Cargo, entry.MoreCargo = v.excerpt.cut(v.seenCargo(entry.Cargo))
		if survey, strays := v.Network.Survey(planned.Link()); strays {
			entry.Real = realLink(survey, planned)
		}
		contacts = append(contacts, entry)
	}
	slices.SortStableFunc(contacts, func(a, b api.Contact) int { return a.Start.Compare(b.Start) })
	return contacts, nil
}

// sharers has Cargo.Also by sender, receiver, app and cluster.
func (v View) sharers() map[[4]string][]string {
	sharers := map[[4]string][]string{}
	for _, link := range v.backlogs() {
		for _, cargo := range link.Cargo {
			sharers[[4]string{link.From, link.To, cargo.App, cargo.Cluster}] = cargo.Also
		}
	}
	return sharers
}

// seesLink is false if either end is a cluster that the caller may not see.
func (v View) seesLink(link contact.Link) bool {
	return v.seesSite(v.name(link.From)) && v.seesSite(v.name(link.To))
}

func (v View) seesSite(site string) bool {
	return v.Ledger.Fleet().IsRelayOrGround(site) || v.sees("", site)
}

func realLink(s contact.Survey, planned contact.Contact) *api.RealLink {
	link := &api.RealLink{Planned: s.Planned, Kept: s.Kept, Unplanned: s.Unplanned, LateSeconds: int64(s.Late)}
	if s.Speed > 0 {
		link.Rate = s.Expect(planned).Rate
	}
	if planned.End.Before(contact.Forever) {
		link.LastsSeconds = int64(planned.End.Sub(planned.Start).Seconds()) * int64(s.Length) / 100
	}
	if s.Last != (contact.Stretch{}) {
		link.LastStart, link.LastEnd = s.Last.Times()
		link.LastRate = s.Last.Rate
	}
	return link
}

// Windows yields a plan's contacts that touch a stretch of time, link by link.
func Windows(plan *contact.Plan, from, until time.Time) func(yield func(contact.Contact) bool) {
	return func(yield func(contact.Contact) bool) {
		for _, sender := range plan.Nodes() {
			for _, receiver := range plan.Neighbours(sender) {
				for planned := range plan.Contacts(sender, receiver, from) {
					if planned.Start.After(until) {
						break
					}
					if !yield(planned) {
						return
					}
				}
			}
		}
	}
}

// stow adds a load to a list, and counts it.
func (v View) stow(list []api.Cargo, load []schedule.Cargo) (_ []api.Cargo, bytes int64) {
	places := map[ledger.Change]int{}
	for at, cargo := range list {
		places[ledger.Change{Cluster: cargo.Cluster, App: cargo.App}] = at
	}
	for _, cargo := range load {
		bytes += cargo.Bytes
		cluster := v.name(cargo.Cluster)
		pair := ledger.Change{Cluster: cluster, App: cargo.App}
		if at, listed := places[pair]; listed {
			list[at].Bytes += cargo.Bytes
		} else {
			places[pair] = len(list)
			list = append(list, api.Cargo{App: cargo.App, Cluster: cluster, Priority: cargo.Priority.String(), Bytes: cargo.Bytes})
		}
	}
	return list, bytes
}
