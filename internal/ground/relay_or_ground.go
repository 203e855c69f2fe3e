package ground

import (
	"bytes"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Relays and the ground have no controller to report on their own programs.
// The leader makes their reports: from a relay's inventory, and from the replicas.

const (
	// refreshAfter is how old such a report may get while nothing changes.
	refreshAfter = 30 * time.Minute
	// clockDoubt is how far ahead of the ground a relay's clock may believably be.
	clockDoubt = 10 * time.Minute
)

// relayPause gathers news for a review, which looks at every relay. Up to a hundred need none.
func relayPause(fleet *ledger.Fleet) time.Duration {
	if fleet == nil {
		return 0
	}
	return time.Duration(len(fleet.Spec.Relays)/100) * 50 * time.Millisecond
}

func bearsOnRelays(l *ledger.Ledger, change ledger.Change) bool {
	return change.App == "" && (change.Cluster == "" || l.Fleet().IsRelayOrGround(change.Cluster))
}

// reviewRelays records the relays' statuses that the ledger lacks.
func (g *Ground) reviewRelays() {
	if g.ledger.Fleet() == nil { // this replica is empty
		return
	}
	for _, use := range g.config.Node.Relays() {
		if len(use.Status) == 0 {
			continue
		}
		report, err := wire.Decode[message.Report](use.Status)
		site := g.ledger.Reporter(g.ledger.Fleet().Name(use.Node), report)
		if site == nil || err != nil {
			continue
		}
		// A new leader may have missed the inventory that the last one recorded.
		if last := site.Report.Time; use.AsOf.Unix() < last && last < g.config.Node.Now().Add(clockDoubt).Unix() {
			continue
		}
		g.reportFor(site, report, use.AsOf)
	}
}

// Own is where the ground stands with its own program.
type Own struct {
	ledger.Standing
	// Due is set if the leader should report even though nothing has changed.
	Leading, Due bool
	// Now is in Unix seconds.
	Now int64
}

// Own is false if the ground was never upgraded, or this replica's ledger may be old.
func (g *Ground) Own() (Own, bool) {
	pair, state, now := g.ledger.Pair(spec.GroundName, spec.SelfApp), g.group.Status(), g.config.Node.Now()
	if pair == nil || !g.Serving() {
		return Own{}, false
	}
	return Own{Standing: g.ledger.Standing(pair), Leading: state.Leading, Due: stale(pair.Site(), now), Now: now.Unix()}, true
}

// ReportOwn records the ground's status, unless the ledger has moved on from
// the standing that it was worked out from.
func (g *Ground) ReportOwn(from Own, report message.Report) {
	if site := g.ledger.Site(spec.GroundName); site != nil && site.Report.Index == from.Index {
		g.reportFor(site, report, g.config.Node.Now())
	}
}

func stale(site *ledger.Site, now time.Time) bool {
	return now.Sub(api.Unix(site.Report.Time)).Abs() > refreshAfter
}

// reportFor commits one report of a site at a time, and only on the leader.
func (g *Ground) reportFor(site *ledger.Site, report message.Report, taken time.Time) {
	report.Index, report.Time, report.Heard = site.Report.Index, site.Report.Time, g.ledger.Reformed()
	same := bytes.Equal(wire.Encode(report), wire.Encode(site.Report))
	if g.reporting[site.Name] || len(g.reporting) >= mostRecording || g.leading == (message.Stamp{}) || same && !stale(site, taken) {
		return
	}
	g.reporting[site.Name], report.Index, report.Time = true, report.Index+1, taken.Unix()
	g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: site.Name, Body: report}}, func(uint64, error) {
		delete(g.reporting, site.Name)
		g.relays.Within(loop.Wall(g.loop, retryAfter))
	})
}
