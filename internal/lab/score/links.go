package score

import (
	"math"
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkCarried checks that new bytes had time to cross the last hop, and
// returns the fewest that can have crossed.
func (h *history) checkCarried(s *scenario.Scenario) (least int64) {
	if h.spec.Kind == scenario.Image {
		return 0 // its new bytes are capped by what lies outside its base
	}
	network := h.site.network
	for _, in := range h.intents {
		// Half, since the lab rounds and scatters them.
		bytes := math.Floor(float64(h.spec.Size) * in.op.Change / 2)
		first := slices.IndexFunc(h.acts, func(e record.Event) bool { return e.Kind == record.Start && e.Version == in.version })
		if bytes == 0 || first < 0 || h.acts[first].T >= in.carried-rounding {
			continue
		}
		if in.second == nil { // a hotfix has the same bytes as its second generation
			least += int64(bytes)
		}
		if t := h.acts[first].T; t < network.sized(network.reach(network.ground, s.BuiltAt(in.op).Seconds()), h.site.node, bytes)-rounding {
			h.broke(Possible, t, "version %d started before its bytes could have arrived", in.version)
		}
	}
	return least
}

func (c *checker) checkLinks(events []record.Event, needed map[uint64]int64) {
	received, sent, peaks := map[uint64]int64{}, map[uint64]int64{}, map[string]int64{}
	for _, e := range events {
		if e.Kind == record.Relay {
			peaks[e.Name] = max(peaks[e.Name], e.PeakBytes)
		}
		if e.Kind != record.Link {
			continue
		}
		c.LinkBytes += e.Bytes
		received[e.To] += e.Bytes
		sent[e.From] += e.Bytes
		if l := c.network.links[[2]uint64{e.From, e.To}]; e.Bytes > 0 && (l == nil || float64(e.Bytes) > 1.001*l.capacity) {
			c.broke(Possible, "link %d to %d carried more than its contacts hold", e.From, e.To)
		}
	}
	var machines, returned int64
	for _, cluster := range c.scenario.Fleet.Clusters {
		node := uint64(cluster.Node)
		machines, returned = machines+int64(cluster.Machines), returned+sent[node]
		if received[node] < needed[node] {
			c.broke(Possible, "the links to %s carried fewer bytes than the releases that ran there need", cluster.Name)
		}
	}
	const day = 86400
	c.ReturnBytes = float64(returned) / float64(max(1, machines)) / (max(1, c.end) / day)
	for _, relay := range c.scenario.Fleet.Relays {
		if peak, ok := peaks[relay.Name]; !ok {
			c.broke(Possible, "relay %s has no recorded peak", relay.Name)
		} else if peak > int64(relay.Storage) {
			c.broke(Possible, "relay %s held %d bytes, over its storage of %d", relay.Name, peak, int64(relay.Storage))
		}
	}
}
