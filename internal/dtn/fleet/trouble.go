package fleet

import (
	"math"
	"time"
)

// troubleMemory is how long it takes a restart to count less by a factor of e.
const troubleMemory = 24 * time.Hour

// Restarts counts how often sites have been seen to start again or to change their
// leader, the recent times most.
type Restarts struct {
	Count float64 `cbor:"1,keyasint"`
	// AsOf is in Unix seconds.
	AsOf int64 `cbor:"2,keyasint"`
}

// At is the count at some time.
func (r Restarts) At(now time.Time) float64 {
	return r.Count * math.Exp(-max(0, now.Sub(time.Unix(r.AsOf, 0)).Seconds())/troubleMemory.Seconds())
}

// Add counts one more.
func (r *Restarts) Add(now time.Time) { *r = Restarts{r.At(now) + 1, now.Unix()} }

// Trouble is about how likely a route in a region is to fail, by how far the restarts of
// sites and the contacts that links have missed are above those of an ordinary day.
func (f *Fleet) Trouble(r *Region, now time.Time) float64 {
	// The usual is for each site, and of all contacts. Each weight allows for the failures that are not seen.
	const usualRestarts, restartWeight, usualMissed, missedWeight = 0.05, 4, 0.03, 2
	var missed, links float64
	for _, from := range append([]*Site{f.Ground}, r.Relays...) {
		onward := from.Onward
		if from == f.Self {
			onward = r.Peers // the ground's others may be thousands
		}
		for _, to := range onward {
			if to.Region == r && (from != f.Self || from.sendsTo(to)) {
				missed, links = missed+1-from.Surveys[to.Node].Reliability(), links+1
			}
		}
	}
	return restartWeight*max(f.Restarts.At(now)/f.heard()-usualRestarts, 0) + missedWeight*max(missed/max(links, 1)-usualMissed, 0)
}

// heard counts the sites whose restarts this node would see, and is at least 1.
func (f *Fleet) heard() float64 { return float64(max(f.inventoried, 1)) }

func (f *Fleet) countHeard() {
	f.inventoried = 0
	for _, s := range f.Clusters {
		if s.Incarnation != 0 {
			f.inventoried++
		}
	}
}

// NoteIncarnation is for an inventory that is about to be believed. It counts a restart, and reports whether there was one.
func (f *Fleet) NoteIncarnation(s *Site, incarnation uint32, now time.Time) (restarted bool) {
	restarted = s.Incarnation != 0 && s.Incarnation != incarnation
	if restarted {
		f.Restarts.Add(now)
	} else if s.Incarnation != incarnation {
		f.inventoried++
	}
	return restarted
}
