package custody

import (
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
