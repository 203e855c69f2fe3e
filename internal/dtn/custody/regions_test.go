package custody

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// oceans has 40 ships behind each of relays 2 and 3, which pass in the third hour.
// Ship 10, of relay 2, first has a short pass with relay 3.
func oceans() []window {
	windows := []window{{a: ground, b: 2, start: 1, end: minutesADay}, {a: ground, b: 3, start: 1, end: minutesADay}, {a: 3, b: 10, start: 30, end: 35}}
	for ship := range contact.Node(80) {
		windows = append(windows, window{a: 2 + ship/40, b: 10 + ship, start: 120, end: 180})
	}
	return allMetered(windows)
}

func TestAShipThatRoamsJoinsNoRegionsAndIsStillServedAbroad(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, oceans())
	if regions := net.nodes[ground].fleet.Regions(); len(regions) != 2 {
		t.Fatalf("there are %d regions", len(regions))
	}
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.ship(60, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 35)
	net.mustArrive(60, patch, 125)
	if got := net.count(3, func(Arrived) bool { return true }); got != patch.Size {
		t.Errorf("the relay that serves both was sent %d bytes of a patch of %d", got, patch.Size)
	}
}

func TestARelayIsSentOnlyTheInventoriesOfTheSitesThatItServes(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, oceans())
	heard := map[contact.Node]bool{}
	net.drop = func(_, to contact.Node, b bundle.Bundle) bool {
		if notice, _ := message.ParseNotice(b.Payload); to == 3 && kindOf(b) == message.KindInventory {
			heard[notice.Slot.From] = true
		}
		return false
	}
	if net.runUntil(200); !heard[10] || !heard[2] || heard[11] {
		t.Errorf("the relay was sent the inventories of %v", heard)
	}
}

// crowd gives each ship of relay 2 more small jobs than one turn of the loop should book, and one large one.
func (net *network) crowd(large message.Patch) (small message.Patch) {
	for ship := range contact.Node(40) {
		jobs := []message.Job{net.job("large", message.Bulk, large)}
		for k := range 1 + fleet.UsualBounds.Crowded/40 {
			small = net.patch(int64(10_000 + k))
			jobs = append(jobs, net.job(fmt.Sprint("small-", k), message.Routine, small))
		}
		net.ship(10+ship, jobs...)
	}
	return small
}

func TestACrowdedRegionIsBookedOffTheLoopAndSendsEachPieceOnce(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, oceans())
	large := net.patch(20 * mb)
	small := net.crowd(large)
	net.mustArrive(49, small, 122)
	net.mustArrive(49, large, 130)
	if again := net.count(2, sentAgain); again > 0 {
		t.Errorf("the relay was sent %d bytes again", again)
	}
}

func TestAForecastInACrowdedRegionAllowsForTheWorkThatGoesFirst(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, oceans())
	net.crowd(net.patch(100 * mb))
	net.runUntil(10)
	for _, guess := range []Guess{{Priority: message.Urgent, Bytes: 150 * mb}, {Priority: message.Routine, Bytes: mb}, {Priority: message.Bulk, Bytes: 150 * mb}} {
		guess.Cluster, guess.App = 20, "new"
		node, cluster := net.nodes[ground], net.nodes[ground].fleet.Sites[20]
		got := node.Quote([]Guess{guess})[0].Arrives
		// With only its own jobs left, the region is booked in full. They share all their patches with the rest.
		all := cluster.Region.Clusters
		cluster.Region.Clusters = append(all[:0:0], cluster)
		want := node.Quote([]Guess{guess})[0].Arrives
		cluster.Region.Clusters = all
		if got.IsZero() || got.Sub(want).Abs() > time.Minute {
			t.Errorf("%d bytes at priority %v are forecast for %v, and by a whole booking for %v", guess.Bytes, guess.Priority, got, want)
		}
	}
}
