package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/spec"
)

// mostContacts bounds one answer.
const mostContacts = 50_000

// Contacts lists those that are open or open within a time, in order of start.
// A site's name, unless empty, keeps only those to and from it.
func (v View) Contacts(site string, within time.Duration) ([]api.Contact, error) {
	if site != "" && !slices.ContainsFunc(v.Ledger.Fleet().Spec.Sites(), func(s spec.Site) bool { return v.name(s.Node) == site }) {
		return nil, api.Errorf(api.NotFound, "there is no site named %q", site)
	}
	if v.Network.Charter().Version < v.Ledger.Fleet().Charter.Version {
		return nil, api.Errorf(api.Unavailable, "the newest contact plan has not reached this replica")
	}
	type window struct {
		link  contact.Link
		start int64
	}
	loads := map[window][]custody.Cargo{}
	for _, load := range v.Network.Loads() {
		loads[window{load.Contact.Link(), load.Contact.Start.UnixMilli()}] = load.Cargo
	}
	contacts := []api.Contact{}
	for planned := range Windows(v.Network.Plan(), v.now, v.now.Add(within)) {
		from, to := v.name(planned.From), v.name(planned.To)
		if from == "" || to == "" || (site != "" && site != from && site != to) {
			continue
		}
		if len(contacts) == mostContacts {
			return nil, api.Errorf(api.Invalid, "more than %d contacts match; ask for one site, or a shorter time", mostContacts)
		}
		entry := api.Contact{From: from, To: to, Start: planned.Start.UTC(), End: planned.End.UTC(), Rate: planned.Rate, DelaySeconds: planned.Delay.Seconds()}
		entry.Cargo, entry.Booked = v.stow(nil, loads[window{planned.Link(), planned.Start.UnixMilli()}])
		contacts = append(contacts, entry)
	}
	slices.SortStableFunc(contacts, func(a, b api.Contact) int { return a.Start.Compare(b.Start) })
	return contacts, nil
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

// stow adds what the caller may see of a load to a list, and counts all of it.
func (v View) stow(list []api.Cargo, load []custody.Cargo) (_ []api.Cargo, bytes int64) {
	for _, cargo := range load {
		bytes += cargo.Bytes
		cluster := v.name(cargo.Cluster)
		if at := slices.IndexFunc(list, func(c api.Cargo) bool { return c.App == cargo.App && c.Cluster == cluster }); at >= 0 {
			list[at].Bytes += cargo.Bytes
		} else if v.sees(cargo.App, cluster) {
			list = append(list, api.Cargo{App: cargo.App, Cluster: cluster, Priority: cargo.Priority.String(), Bytes: cargo.Bytes})
		}
	}
	return list, bytes
}

// Queue lists the links that have a backlog, each in the order of sending.
func (v View) Queue() ([]api.Backlog, error) {
	queue, places := []api.Backlog{}, map[contact.Link]int{}
	for _, load := range v.Network.Loads() {
		opens := slices.MaxFunc([]time.Time{load.Contact.Start.UTC(), v.now}, time.Time.Compare)
		at, known := places[load.Contact.Link()]
		if !known {
			at, places[load.Contact.Link()] = len(queue), len(queue)
			queue = append(queue, api.Backlog{From: v.name(load.Contact.From), To: v.name(load.Contact.To), Next: opens, Cargo: []api.Cargo{}})
		}
		backlog := &queue[at]
		var bytes int64
		backlog.Cargo, bytes = v.stow(backlog.Cargo, load.Cargo)
		backlog.Bytes, backlog.Clear = backlog.Bytes+bytes, opens.Add(load.Contact.TimeFor(bytes)).Truncate(time.Second)
	}
	slices.SortFunc(queue, func(a, b api.Backlog) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	return queue, nil
}
