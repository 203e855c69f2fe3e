package process

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func TestAPortIsNotGivenTwiceThoughItsAppHasYetToBindIt(t *testing.T) {
	// These are below the usual range, so no agent draws them.
	few := portRange{lowest: usualPorts.lowest - 3*(1+rand.IntN(1000)), count: 3}
	first, second := newRig(t), newRig(t)
	first.ports = func() portRange { return few }
	second.ports = first.ports
	given := map[int]bool{}
	for i, r := range []*rig{first, first, second} {
		id := strconv.Itoa(i)
		r.Start(script(id, "exec sleep 60"))
		given[r.awaitHealth(id, true).Port] = true
	}
	if len(given) != 3 {
		t.Fatalf("three instances got the ports %v", given)
	}

	// The next agent claims the ports of what it adopts.
	first.Close()
	first.open()
	first.awaitHealth("0", true)
	freed := first.awaitHealth("1", true).Port
	second.Start(script("one too many", "exec sleep 60"))
	if exit := second.awaitExit("one too many"); !exit.Refused || !strings.Contains(exit.Problem, "no port is free") {
		t.Errorf("with every port given, an instance ended with %+v", exit)
	}

	first.Stop("1")
	first.awaitExit("1")
	second.Start(script("next", "exec sleep 60"))
	if port := second.awaitHealth("next", true).Port; port != freed {
		t.Errorf("it got port %d, and only %d was free", port, freed)
	}
}

func TestADrawnPortIsFreeThoughTheAgentForks(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer stop()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run() // only its fork matters
			}
		})
	}
	for range 2000 {
		port, claim, err := outsideEphemeral().draw()
		must(0, err)
		err = probePort(port)
		if claim.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestPortsLieOutsideTheEphemeralRange(t *testing.T) {
	for ephemeral, want := range map[[2]int]portRange{
		{32768, 60999}: usualPorts,
		{25000, 60999}: {20000, 5000},
		{16384, 60999}: {61000, 4536},
		{10000, 30000}: {30001, 35535},
		{10000, 65535}: {5000, 5000},
		{1024, 65535}:  usualPorts,
	} {
		if got := usualPorts.outside(ephemeral[0], ephemeral[1]); got != want {
			t.Errorf("beside %v: got %v, want %v", ephemeral, got, want)
		}
	}
}
