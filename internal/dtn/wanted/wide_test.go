package wanted

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// One release misses a window at each of 20,000 sites behind 40 relays. Only the copies would hold the ground's loop.
func BenchmarkAWideFleet(b *testing.B) {
	const relays, sites, size = 40, 20_000, 80_000_000
	members, contacts := []message.Member{{Node: ground, Role: message.Ground}}, []contact.Contact{}
	for node := contact.Node(2); node < 2+relays+sites; node++ {
		if node < 2+relays {
			members = append(members, message.Member{Node: node, Role: message.Relay, Storage: 1 << 40})
			contacts = append(contacts, contact.Always(ground, node, 1e8, time.Second), contact.Always(node, ground, 1e8, time.Second))
		} else {
			members = append(members, message.Member{Node: node, Role: message.Cluster})
			contacts = append(contacts, passes(2+node%relays, node, 70+int(node%280), time.Second)...)
		}
	}
	f, p := fleet.New(ground), &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
	f.Adopt(message.Charter{Members: members}, planOf(b, contacts))
	for _, s := range f.Clusters {
		if s.Role == message.Cluster {
			s.Jobs = []*fleet.Job{{Cluster: s, App: "web", Priority: message.Routine, Since: start, Waiting: 1, Patches: []*pieces.Patch{p}}}
		}
	}
	var copying time.Duration
	for b.Loop() {
		var gains []Gain
		for _, r := range f.Regions() {
			began := time.Now()
			in := schedule.Copy(&schedule.Input{Now: start, Fleet: f, Region: r, Links: idleLinks{}})
			copying += time.Since(began)
			gains = append(gains, Gains(in, nil, Usual)...)
		}
		if requests := Rank(gains); len(requests) != sites {
			b.Fatalf("%d requests", len(requests))
		}
	}
	b.ReportMetric(float64(copying.Milliseconds())/float64(b.N), "ms-copying/op")
}
