package node

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
)

// addWays tells of the ways to one peer. Only a leader knows of any. The planned link's bearer is empty.
func (r *reading) addWays(peer string, bearers []contact.Bearer, ways []link.Way, now time.Time) {
	for _, way := range ways {
		labels := []string{"peer", peer, "bearer", way.Bearer}
		r.gauge("link_up", "Whether the way answers, or stands by.", oneIf(way.State == link.Up || way.State == link.Standby), labels...)
		if way.State == link.Up {
			r.gauge("link_tls", "Whether the way has fallen back to TLS.", oneIf(way.TLS), labels...)
			r.gauge("link_rate_bytes", "What the way was last seen to carry in a second.", float64(way.Rate), labels...)
			r.gauge("link_round_trip_seconds", "The way's round trip, with its queues.", way.RoundTrip.Seconds(), labels...)
		}
	}
	for _, b := range bearers {
		if way, known := fleet.WayOf(ways, b.Name); known {
			labels := []string{"peer", peer, "bearer", b.Name}
			period, used := fleet.Count(b, way, now)
			r.gauge("bearer_used_bytes", "IP bytes, both ways, in this month or day.", float64(used), labels...)
			r.gauge("bearer_budget_bytes", "What it may use in this month or day, or 0 for any.", float64(b.Allowance(period)), labels...)
			r.gauge("bearer_cost", "The price of what it has used.", b.Price(used), labels...)
		}
	}
}
