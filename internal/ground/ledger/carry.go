package ledger

import (
	"slices"
)

// Carry records an export: until a report says otherwise, the cluster is taken
// to have these generations and their releases.
type Carry struct {
	Cluster string `cbor:"1,keyasint"`
	// Generations has the newest that was exported of each app.
	Generations map[string]uint64 `cbor:"2,keyasint"`
	// Until is when the import should have been reported, in Unix seconds.
	Until int64 `cbor:"3,keyasint"`
}

// clockSlack is how many seconds the replicas' clocks may differ by, with none wrong.
const clockSlack = 60

// underWay reports whether a time lies within an export's journey. One before the export
// shows that a clock was wrong, and the links would stay idle for as long as its error.
func (p *Pair) underWay(now int64) bool {
	return now >= p.CarriedFrom-clockSlack && now <= p.CarriedUntil
}

func (u *update) carry() Result {
	site := u.sites[u.Carry.Cluster]
	if site == nil || site.Bare {
		return Result{Refusal: u.fleet.unknown(u.Carry.Cluster)}
	}
	for _, pair := range site.Pairs() {
		if u.Carry.Generations[pair.App] != pair.Newest().Generation || pair.Begun(pair.Newest()) {
			continue
		}
		pair.Carried, pair.CarriedUntil = pair.Newest().Generation, u.Carry.Until
		if u.Raised() {
			pair.CarriedFrom = u.Time
		}
		for i, holding := range pair.Holdings {
			if slices.ContainsFunc(pair.Needed(), func(s *Step) bool { return s.Release == holding.Release }) {
				pair.Holdings[i].Carried = true
			}
		}
		u.savePair(pair)
	}
	return Result{}
}
