package custody

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// withNoticesAtTheSigner returns once a worker has some intents for node 10, whose keys are 0 to 9.
func withNoticesAtTheSigner(t *testing.T, minute float64) (*network, *Node) {
	net := newNetwork(t, 1e9, []window{{a: ground, b: 2, end: 1000}, {a: 2, b: 10, start: 200, end: 210}})
	net.runUntil(minute)
	n := net.nodes[ground]
	n.fleet.Bounds.Crowded = 4
	before := n.flood.Stamp().Count
	for key := range 10 {
		n.Post(message.KindIntent, 10, strconv.Itoa(key), fmt.Append(nil, "old-", key))
	}
	net.RunUntil(time.Second, func() bool { return n.flood.Stamp().Count >= before+10 })
	if n.flood.Stamp().Count < before+10 || n.flood.Held(intentSlot("0")) != nil {
		t.Fatal("no worker is signing")
	}
	return net, n
}

func intentSlot(key string) message.Slot {
	return message.Slot{Kind: message.KindIntent, From: ground, To: 10, Key: key}
}

func TestAnUrgentNoticePassesThoseThatAWorkerSignsAndRetiresNone(t *testing.T) {
	t.Parallel()
	// After an hour, each notice has a cutoff.
	net, n := withNoticesAtTheSigner(t, 100)
	n.Withdraw(message.KindIntent, 10, "1")
	n.PostWithPriority(message.KindIntent, 10, "0", []byte("new-0"), message.Urgent)
	net.RunUntil(time.Second, func() bool { return n.flood.Held(intentSlot("0")) != nil })
	urgent := n.flood.Held(intentSlot("0"))
	if n.flood.Held(intentSlot("2")) != nil {
		t.Error("the urgent one has waited for the worker")
	}
	net.runUntil(202)
	want := []string{"new-0", "old-2", "old-3", "old-4", "old-5", "old-6", "old-7", "old-8", "old-9"}
	if got := slices.Sorted(slices.Values(net.delivered[10])); !slices.Equal(got, want) {
		t.Errorf("the site has got %q", got)
	}
	if !slices.Equal(n.flood.Held(intentSlot("0")), urgent) {
		t.Error("the older version has taken the slot")
	}
}

func TestMediaHaveTheNoticesThatAWorkerIsSigning(t *testing.T) {
	t.Parallel()
	_, n := withNoticesAtTheSigner(t, 1)
	carried := n.flood.Carry(10)
	for key := range 10 {
		held := n.flood.Held(intentSlot(strconv.Itoa(key)))
		if held == nil || !slices.ContainsFunc(carried, func(signed []byte) bool { return slices.Equal(signed, held) }) {
			t.Errorf("intent %d is left out", key)
		}
	}
}

func TestRegionsThatHaveOnlyNewsAreBookedLastAndAtAPace(t *testing.T) {
	t.Parallel()
	w, order, at := world.New(1), "", map[string]time.Duration{}
	net := newNetwork(t, 1e9, []window{{a: ground, b: 10, end: 1000}})
	net.runUntil(1)
	n := net.nodes[ground]
	w.NewHost("node", func(p *world.Process) {
		b, regions := newBookers(p), map[string]*regionState{}
		add := func(name string, need need) {
			regions[name] = &regionState{}
			b.add(regions[name], apartBooking{bookedTogether, func() (*schedule.Input, func(schedule.Round)) {
				order, at[name] = order+name, p.Elapsed()
				return n.input(n.fleet.Sites[10].Region), func(schedule.Round) {}
			}, need})
		}
		add("a", forNewsAlone)
		add("b", forNewsAlone)
		add("c", forNewsAlone)
		add("d", forWork)
		add("e", forUrgentWork)
		b.hurry(regions["c"], forWork)
	}).Start()
	w.Run(time.Minute)
	if rest := bookedTogether * restAJob; order != "edcab" || at["a"] >= rest || at["b"]-at["a"] < rest {
		t.Errorf("they were booked in the order %s, at %v", order, at)
	}
}

func TestWorkForARegionThatHadNothingToSendWaitsOutNoRest(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 1e9, []window{{a: ground, b: 2, end: 1000}, {a: 2, b: 10, end: 1000}})
	n := net.nodes[ground]
	net.runUntil(1)
	n.fleet.Bounds = fleet.Bounds{Joined: 1, Crowded: 0}
	first, second := net.patch(1000), net.patch(2000)
	net.ship(10, net.job("a", message.Routine, first))
	net.runUntil(5)
	n.bookers.restUntil = n.loop.Elapsed() + time.Hour
	state := n.state(n.fleet.Sites[10].Region)
	n.changed(n.fleet.Sites[10])
	net.runUntil(6)
	if !state.working || state.need() != forNewsAlone {
		t.Fatalf("the region does not wait for news alone: %+v", state)
	}
	net.ship(10, net.job("a", message.Routine, first), net.job("b", message.Routine, second))
	net.mustArrive(10, second, 7)
}

func TestAPatchThatWasNeverMissingIsNoNews(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 1e9, []window{{a: ground, b: 10, start: 100, end: 101}, {a: ground, b: 11, start: 100, end: 101}})
	net.runUntil(1)
	n, patch := net.nodes[ground], net.patch(1000)
	net.ship(10, net.job("a", message.Routine, patch))
	other := n.state(n.fleet.Sites[11].Region)
	before := other.changes
	n.Restore(patch.ID)
	if other.changes != before {
		t.Error("another region is to be booked again")
	}
}

func TestPostingsAreSignedThoughACharterTookBackABatchThatWasAllReplaced(t *testing.T) {
	t.Parallel()
	net, n := withNoticesAtTheSigner(t, 1)
	for key := range 10 {
		n.Post(message.KindIntent, 10, strconv.Itoa(key), fmt.Append(nil, "new-", key))
	}
	// The outbox looks at them first, and leaves them for when the worker has done.
	n.loop.After(0, func() { n.flood.Rechartered(false, nil) })
	net.Run(time.Second)
	if n.flood.Held(intentSlot("0")) == nil {
		t.Error("nothing is signed")
	}
}
