package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
)

// Queue lists the links that have a backlog, each in the order of sending.
func (v View) Queue() ([]api.Backlog, error) {
	queue := slices.DeleteFunc(v.backlogs(), func(link api.Backlog) bool { return !v.seesSite(link.From) || !v.seesSite(link.To) })
	for i := range queue {
		queue[i].Cargo = v.seenCargo(queue[i].Cargo)
	}
	return v.excerpt.ofQueue(queue), nil
}

// backlogs is the whole queue, whoever asks.
func (v View) backlogs() []api.Backlog {
	queue, places := []api.Backlog{}, map[contact.Link]int{}
	for _, load := range v.Network.Loads() {
		opens := slices.MaxFunc([]time.Time{load.Contact.Start.UTC(), v.now, load.Leaves.UTC().Truncate(time.Second)}, time.Time.Compare)
		at, known := places[load.Contact.Link()]
		if !known {
			at, places[load.Contact.Link()] = len(queue), len(queue)
			queue = append(queue, api.Backlog{From: v.name(load.Contact.From), To: v.name(load.Contact.To), Next: opens, Cargo: []api.Cargo{}})
		}
		backlog := &queue[at]
		var bytes int64
		backlog.Cargo, bytes = v.stow(backlog.Cargo, load.Cargo)
		left := slices.MaxFunc([]time.Time{opens.Add(load.Contact.TimeFor(bytes)), load.Left.UTC()}, time.Time.Compare)
		backlog.Bytes, backlog.Clear = backlog.Bytes+bytes, left.Truncate(time.Second)
	}
	for v.share(queue) {
	}
	slices.SortFunc(queue, func(a, b api.Backlog) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	return queue
}

// share names the further clusters that a link's cargo serves, and reports
// whether it found any. A release crosses a shared hop once, booked for one
// cluster, so the others' bookings begin at the relay beyond it.
func (v View) share(queue []api.Backlog) (found bool) {
	type stay struct{ site, app, cluster string }
	onward, brought := map[[2]string][]string{}, map[stay]bool{}
	for _, link := range queue {
		for _, cargo := range link.Cargo {
			for _, cluster := range append([]string{cargo.Cluster}, cargo.Also...) {
				onward[[2]string{link.From, cargo.App}] = append(onward[[2]string{link.From, cargo.App}], cluster)
				brought[stay{link.To, cargo.App, cluster}] = true
			}
		}
	}
	for _, link := range queue {
		for i, cargo := range link.Cargo {
			for _, cluster := range onward[[2]string{link.To, cargo.App}] {
				own, other := v.Ledger.Pair(cargo.Cluster, cargo.App), v.Ledger.Pair(cluster, cargo.App)
				if own != nil && other != nil && !brought[stay{link.To, cargo.App, cluster}] && own.Newest().Release == other.Newest().Release {
					link.Cargo[i].Also = append(link.Cargo[i].Also, cluster)
					slices.Sort(link.Cargo[i].Also)
					brought[stay{link.To, cargo.App, cluster}], found = true, true
				}
			}
		}
	}
	return found
}
