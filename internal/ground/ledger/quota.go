package ledger

import (
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/units"
)

// mostCopies bounds an app's share, in its largest release. A cluster holds the
// last good release, the rollback target, the newest built, and the one that
// it is receiving, however many generations are in flight.
const mostCopies = 4

// Holding is a release that a cluster holds, or may come to hold.
type Holding struct {
	Release digest.Sum `cbor:"1,keyasint"`
	// Size counts its distinct chunks. Added bounds those of them that the
	// holding before it lacks.
	Size  int64 `cbor:"2,keyasint"`
	Added int64 `cbor:"3,keyasint"`
	// Whole is set if the latest report lists it, and Carried if it was exported.
	Whole   bool `cbor:"4,keyasint,omitempty"`
	Carried bool `cbor:"5,keyasint,omitempty"`
}

// Present reports whether the cluster needs no bytes for it.
func (h Holding) Present() bool { return h.Whole || h.Carried }

// Measure is the size of a deploy's release, and what it adds to some others.
type Measure struct {
	Size  int64        `cbor:"1,keyasint"`
	Bases []digest.Sum `cbor:"2,keyasint,omitempty"`
	Added []int64      `cbor:"3,keyasint,omitempty"`
}

// Base is the release against which the pair's next one is measured.
func (p *Pair) Base() (digest.Sum, bool) {
	if len(p.Holdings) == 0 {
		return digest.Sum{}, false
	}
	return p.Holdings[len(p.Holdings)-1].Release, true
}

// Holding finds a release that the cluster may hold.
func (p *Pair) Holding(release digest.Sum) (Holding, bool) {
	at := slices.IndexFunc(p.Holdings, func(h Holding) bool { return h.Release == release })
	if at < 0 {
		return Holding{}, false
	}
	return p.Holdings[at], true
}

func (p *Pair) hold(release digest.Sum, measure Measure) {
	if _, held := p.Holding(release); held {
		return
	}
	holding := Holding{Release: release, Size: measure.Size, Added: measure.Size}
	if base, ok := p.Base(); ok {
		if at := slices.Index(measure.Bases, base); at >= 0 {
			holding.Added = measure.Added[at]
		}
	}
	holding.Whole = slices.Contains(p.site.Report.Held, release.Short())
	p.Holdings = append(p.Holdings, holding)
}

// release forgets the holdings that the cluster neither has nor will be sent.
func (p *Pair) release() {
	var kept []Holding
	var skipped int64
	for _, holding := range p.Holdings {
		if !holding.Present() && !p.wants(holding.Release) {
			skipped += holding.Added
			continue
		}
		if holding.Added = min(holding.Size, holding.Added+skipped); kept == nil {
			holding.Added = holding.Size
		}
		kept, skipped = append(kept, holding), 0
	}
	p.Holdings = kept
}

func (p *Pair) wants(release digest.Sum) bool {
	return slices.Contains(p.Newest().Keep, release.Short()) ||
		slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Release == release })
}

// Share is how much of its cluster's quota the app takes: the chunks of every
// holding, and as much again to receive those that have not arrived.
func (p *Pair) Share() int64 {
	var total, largest int64
	for _, holding := range p.Holdings {
		total += holding.Added
		if !holding.Whole {
			total += holding.Added
		}
		largest = max(largest, holding.Size)
	}
	return min(total, mostCopies*largest)
}

// Used is how much of the cluster's quota is taken.
func (s *Site) Used() (used int64) {
	for _, pair := range s.pairs {
		used += pair.Share()
	}
	return used
}

// fits returns the quota left if next replaces the cluster's pair. What adds
// nothing always fits, even under a quota that has been lowered.
func (l *Ledger) fits(next *Pair) (left int64, refusal *api.Error) {
	cluster, _ := l.fleet.Cluster(next.Cluster)
	var before int64
	if pair := l.Pair(next.Cluster, next.App); pair != nil {
		before = pair.Share()
	}
	free, more := int64(cluster.Quota)-next.site.Used(), next.Share()-before
	if more > 0 && more > free {
		return 0, api.Errorf(api.OverQuota,
			"%s is over the quota of %s: a release of %s needs %s more (%d bytes, with room to receive it), and %s of %s is free (%d bytes)",
			next.App, next.Cluster, units.Size(next.Newest().Size), units.Size(more), more, units.Size(max(free, 0)), cluster.Quota, max(free, 0))
	}
	return free - more, nil
}
