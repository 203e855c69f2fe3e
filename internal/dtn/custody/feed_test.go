package custody

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAPatchCrossesThreeTrunksInTheTimeOfOne(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2}, {a: 2, b: 3}, {a: 3, b: 10}}
	for i := range windows {
		windows[i].end, windows[i].rate, windows[i].delay = minutesADay, 10*mb, 10*time.Millisecond
	}
	net := newNetwork(t, ample, windows)
	net.runUntil(10)
	patch := net.patch(60 * mb)
	net.ship(10, net.job("maps", message.Routine, patch))
	net.RunUntil(time.Minute, func() bool { return len(net.arrived[2]) > 0 })
	began := net.Now()
	net.mustArrive(10, patch, 12)
	if took, again := net.Now()-began, net.count(3, sentAgain); took > 7*time.Second || again > 0 {
		t.Errorf("6 s of pieces took %v, and %d bytes came twice", took, again)
	}
}

func TestAnIdleLinkTakesANewPatchAtOnce(t *testing.T) {
	t.Parallel()
	windows := []window{{a: ground, b: 2}, {a: 2, b: 10}}
	for i := range windows {
		windows[i].end, windows[i].rate, windows[i].delay = minutesADay, 10*mb, time.Millisecond
	}
	net := newNetwork(t, ample, windows)
	net.runUntil(10)
	var jobs []message.Job
	// Each follows the last so closely that every queue on its way has just been made.
	for _, app := range []string{"maps", "web", "mail"} {
		patch, began := net.patch(mb/4), net.Now()
		jobs = append(jobs, net.job(app, message.Routine, patch))
		net.ship(10, jobs...)
		net.RunUntil(time.Minute, func() bool {
			return slices.ContainsFunc(net.arrived[10], func(a Arrived) bool { return a.Patch == patch.ID })
		})
		if took := net.Now() - began; took > 300*time.Millisecond {
			t.Errorf("the one piece of %s took %v", app, took)
		}
	}
}

func TestAPieceThatATrunkGivesUpIsSentAgainAtOnce(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: ground, b: 10, end: minutesADay, rate: 10 * mb, delay: time.Millisecond}})
	net.runUntil(10)
	net.radios[ground].givesUp = 3
	patch, began := net.patch(20*mb), net.Now()
	net.ship(10, net.job("maps", message.Routine, patch))
	net.RunUntil(time.Minute, func() bool {
		return slices.ContainsFunc(net.arrived[10], func(a Arrived) bool { return a.Index == 0 })
	})
	if took := net.Now() - began; took > 500*time.Millisecond {
		t.Errorf("the first piece, which nothing can be applied without, came after %v", took)
	}
}
