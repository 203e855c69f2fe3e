package custody

import (
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

func TestWhatWaitsAtALastHopIsNotBookedUntilTheClusterAnswersOrItIsUrgent(t *testing.T) {
	t.Parallel()
	const day = 24 * 60
	net := newNetwork(t, 100e6, repeated(360, 40, window{a: ground, b: 2, start: 1, end: 20}, window{a: 2, b: 10, start: 60, end: 80}))
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool {
		return (from == 10 || to == 10) && net.Now() < minutes(6*day)
	}
	old, hastened := net.patch(1e6), net.patch(2e6)
	jobs := []message.Job{net.job("old", message.Routine, old), net.job("hastened", message.Routine, hastened)}
	net.ship(10, jobs...)
	awake := func(app string) bool {
		node := net.nodes[ground]
		node.input(node.fleet.Sites[10].Region)
		return len(node.fleet.Sites[10].JobsOf(app)[0].Awake()) > 0
	}
	if net.runUntil(day); !awake("old") {
		t.Fatal("a patch was dormant after a day")
	}
	if net.runUntil(3 * day); awake("old") || awake("hastened") {
		t.Fatal("a patch was still booked after three days")
	}
	net.ship(10, jobs[0], net.job("hastened", message.Urgent, hastened))
	if net.runUntil(5 * day); awake("old") || !awake("hastened") {
		t.Fatal("only the urgent patch should be booked")
	}
	net.mustArrive(10, hastened, 6*day+62)
	net.mustArrive(10, old, 6*day+62)
}

func TestARelayCachesOnlySoManyPatchesThatNobodyWants(t *testing.T) {
	t.Parallel()
	const rounds, each = 6, 1000
	net := newNetwork(t, 1e9, repeated(60, rounds+1, window{a: ground, b: 2, start: 1, end: 20}, window{a: 2, b: 10, start: 21, end: 50}))
	for round := range rounds {
		job := net.job("app", message.Routine, net.patch(int64(100+round*each)))
		for k := 1; k < each; k++ {
			job.Patches = append(job.Patches, net.patch(int64(100+round*each+k)))
		}
		net.ship(10, job)
		net.runUntil(float64(60*round + 59))
		if !net.has(10, job.Patches[0]) || !net.has(10, job.Patches[each-1]) {
			t.Fatalf("round %d did not arrive", round)
		}
	}
	if held := net.nodes[2].hold.Len(); held != pieces.MostIdle+each {
		t.Fatalf("the relay has %d patches", held)
	}
}
