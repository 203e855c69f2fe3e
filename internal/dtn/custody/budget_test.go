package custody

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAFewReportsLeaveAtOnceAndManyKeepToTheBudget(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 10, start: 1, end: 600}})
	report := func(n int) { net.nodes[10].Post(message.KindReport, ground, "", fmt.Append(nil, n)) }
	net.runUntil(10)
	for n := range 6 {
		report(n)
		if net.Run(5 * time.Second); len(net.delivered[ground]) != n+1 {
			t.Fatalf("after report %d, the ground has %q", n, net.got(ground))
		}
	}
	for n := range 900 {
		report(10 + n)
		net.Run(3 * time.Second)
	}
	if got, most := len(net.delivered[ground]), 60+10; got > most || got < 60 {
		t.Errorf("%d reports arrived in 45 minutes", got)
	}
}
