package schedule

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

var start = time.Unix(1_900_000_000, 0).UTC()

// idleLinks have sent nothing yet.
type idleLinks struct{ open contact.Contact }

func (idleLinks) Goodput(contact.Node) float64  { return 1 }
func (l idleLinks) Room(contact.Node) int64     { return l.open.Volume(start) }
func (idleLinks) Heard(contact.Node) time.Time  { return time.Time{} }
func (idleLinks) Runs(contact.Node) []fleet.Run { return nil }
func (idleLinks) UnderWay(contact.Node) map[digest.Short]span.Set {
	return map[digest.Short]span.Set{}
}

// drawInput is a ground whose contact to a relay has just opened, with two clusters behind that.
func drawInput(t *rapid.T) *Input {
	window := func(from, to contact.Node, minute int) contact.Contact {
		opens := start.Add(time.Duration(minute) * time.Minute)
		return contact.Contact{From: from, To: to, Start: opens, End: opens.Add(10 * time.Minute), Rate: 100_000, Delay: time.Second}
	}
	trunk := window(1, 2, 0)
	plan, err := contact.NewPlan(contact.Schedule{Period: 4 * time.Hour, Contacts: []contact.Contact{
		trunk, window(2, 1, 0), window(2, 10, rapid.IntRange(-9, 60).Draw(t, "first")), window(2, 11, rapid.IntRange(-9, 60).Draw(t, "second")),
	}})
	if err != nil {
		t.Fatal(err)
	}
	f := fleet.New(1)
	f.Adopt(message.Charter{Members: []message.Member{
		{Node: 1, Role: message.Ground}, {Node: 2, Role: message.Relay, Storage: 1 << 40}, {Node: 10, Role: message.Cluster}, {Node: 11, Role: message.Cluster},
	}}, plan)
	f.Sites[2].Open, f.Sites[2].Contact = true, trunk
	for _, cluster := range []*fleet.Site{f.Sites[10], f.Sites[11]} {
		for _, app := range []string{"a", "b", "c"} {
			priority := message.Urgent
			for range rapid.IntRange(0, 3).Draw(t, "jobs") {
				size := rapid.Int64Range(1, 40<<20).Draw(t, "size")
				p := &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
				priority = max(priority, message.Priority(rapid.IntRange(0, 2).Draw(t, "priority")))
				cluster.Jobs = append(cluster.Jobs, &fleet.Job{
					Cluster: cluster, App: app, Priority: priority, Patches: []*pieces.Patch{p}, Waiting: rapid.IntRange(1, 50).Draw(t, "waiting"),
					Since: start.Add(-time.Duration(rapid.IntRange(0, 5).Draw(t, "age")) * time.Hour),
				})
			}
		}
	}
	return &Input{Now: start, Fleet: f, Region: f.Sites[2].Region, Links: idleLinks{trunk}}
}

func TestTheSameInputGivesTheSameQueues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		in := drawInput(t)
		relay := in.Fleet.Sites[2]
		first, second := Queues(in), Queues(in)
		if !slices.Equal(first.Queues[relay].Parcels, second.Queues[relay].Parcels) || !reflect.DeepEqual(first.Order, second.Order) {
			t.Fatalf("first %v, and then %v", first.Queues[relay].Parcels, second.Queues[relay].Parcels)
		}
	})
}

func TestADetachedRegionIsBookedAsTheFleetsOwnIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		in := drawInput(t)
		relay := in.Fleet.Sites[2]
		apart, own := Detach(in)(), Queues(in)
		if !slices.Equal(apart.Queues[relay].Parcels, own.Queues[relay].Parcels) || !reflect.DeepEqual(apart.Order, own.Order) {
			t.Fatalf("apart %v, and otherwise %v", apart.Queues[relay].Parcels, own.Queues[relay].Parcels)
		}
		for _, p := range own.Queues[relay].Parcels {
			if got, want := apart.Queues[relay].ClustersFor(relay, p.Patch, p.Lo), own.Queues[relay].ClustersFor(relay, p.Patch, p.Lo); !slices.Equal(got, want) {
				t.Fatalf("a piece is bound for %v, not %v", got, want)
			}
		}
		for _, cluster := range in.Region.Clusters {
			if got, want := apart.Booking.Outlook(cluster, cluster.Jobs), own.Booking.Outlook(cluster, cluster.Jobs); !reflect.DeepEqual(got, want) {
				t.Fatalf("the outlook is %+v, not %+v", got, want)
			}
		}
	})
}

func TestASearchKeepsEachAppInOrderAndCostsNoUrgentJobItsWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		in := drawInput(t).withFlights()
		jobs := in.rankRegion(nil)
		moves := in.improve(jobs).moves
		rank, found := in.try(jobs, nil), in.try(jobs, moves)
		if found.cost > rank.cost {
			t.Fatalf("the search raised the waiting from %v to %v", rank.cost, found.cost)
		}
		arranged := arrange(jobs, moves)
		for k, j := range arranged {
			if j.before != nil && !slices.Contains(arranged[:k], j.before) {
				t.Fatalf("a job of %s goes before the one that it builds on", j.App)
			}
			if j.urgent && found.ends[j] > rank.ends[j]+windowGap {
				t.Fatalf("an urgent job went from %v to %v", rank.ends[j], found.ends[j])
			}
		}
	})
}

func TestAJobKeepsItsWindowWhenALANFollowsThat(t *testing.T) {
	pass := contact.Contact{From: 1, To: 2, Start: start, End: start.Add(10 * time.Minute), Rate: 100_000, Delay: time.Second}
	plan, err := contact.NewPlan(contact.Schedule{Period: 4 * time.Hour, Contacts: []contact.Contact{pass, contact.Always(2, 10, 1e7, 0)}})
	if err != nil {
		t.Fatal(err)
	}
	f := fleet.New(1)
	f.Adopt(message.Charter{Members: []message.Member{{Node: 1, Role: message.Ground}, {Node: 2, Role: message.Relay, Storage: 1 << 40}, {Node: 10, Role: message.Cluster}}}, plan)
	relay, cluster := f.Sites[2], f.Sites[10]
	relay.Open, relay.Contact = true, pass
	const size = 50_000_000
	p := &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
	cluster.Jobs = []*fleet.Job{{Cluster: cluster, App: "web", Priority: message.Routine, Since: start, Patches: []*pieces.Patch{p}}}
	in := (&Input{Now: start, Fleet: f, Region: relay.Region, Links: idleLinks{pass}}).withFlights()
	if kept := sizeOf(in.bookYielding(in.rankRegion(nil), nil).parcels[relay]); kept != size {
		t.Errorf("it keeps %d bytes in the only window that brings it within four hours", kept)
	}
}
