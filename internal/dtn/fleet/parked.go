package fleet

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// Custody for a cluster that is away, or behind a link that has failed, would fill a relay
// and shut the other clusters out. So a relay that is short of room parks a cluster whose
// pieces do not move: it keeps custody of only a share, and the rest as cache. Its
// inventory says so, and senders keep to that share until a piece moves again.

// parking is a relay's own record of its custody for a cluster.
type parking struct {
	Parked bool
	// StillSince is what WaitsSince gave when custody was first seen, since any last moved on.
	StillSince time.Time
	moved      time.Time
}

// Moved notes that custody of a piece has passed on towards the cluster.
func (p *parking) Moved(now time.Time) { *p = parking{moved: now} }

// Unpark forgets that custody has stood still.
func (p *parking) Unpark() { *p = parking{moved: p.moved} }

// WaitsSince is since when the cluster has wanted something, and this relay has passed nothing on for it.
// It goes by the jobs, which outlive a restart, and not by custody, for which there may have been no room.
func (s *Site) WaitsSince(now time.Time) time.Time {
	since := now
	for _, j := range s.Jobs {
		if from := Later(j.Since, s.moved); from.Before(since) {
			since = from
		}
	}
	return since
}

// Parks reports whether a relay has said that a cluster is parked there.
func (b *belief) Parks(cluster *Site) bool { return slices.Contains(b.parks, cluster.Node) }

// ParkedShare is the custody that a relay keeps for each cluster that is parked there.
func (s *Site) ParkedShare() int64 { return s.Capacity() / 2 / int64(max(len(s.parks), 1)) }

// ListParked brings this relay's own list up to date, and returns it.
func (f *Fleet) ListParked() []contact.Node {
	f.Self.parks = nil
	for _, cluster := range f.Clusters {
		if cluster.Parked {
			f.Self.parks = append(f.Self.parks, cluster.Node)
		}
	}
	return f.Self.parks
}
