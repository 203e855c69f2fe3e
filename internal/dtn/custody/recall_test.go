package custody

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestARecallOutlivesAChangeOfLeader(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*network){
		"one that has heard the relay": func(net *network) { net.nodes[ground].Activate(1, 99) },
		"one that has just started": func(net *network) {
			net.hosts[ground].PowerOff()
			net.hosts[ground].Start()
		},
	} {
		net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 21}, {a: 1, b: 2, start: 60, end: 100}, {a: 2, b: 10, start: 120, end: 130}})
		net.ship(10, net.job("a", message.Routine, net.patch(5*mb)))
		net.runUntil(30)
		pinned := net.nodes[2].hold.Pinned
		net.ship(10)
		change(net)
		if net.runUntil(140); pinned == 0 || net.nodes[2].hold.Pinned != 0 || len(net.arrived[10]) != 0 {
			t.Errorf("under %s, custody went from %d to %d bytes, and %d pieces were delivered", name, pinned, net.nodes[2].hold.Pinned, len(net.arrived[10]))
		}
	}
}

func TestAClusterKeepsAPatchThatWasPassedForAFewMinutes(t *testing.T) {
	t.Parallel()
	for app, lingers := range map[string]bool{"a": true, "b": false} {
		net := newNetwork(t, ample, []window{{a: 1, b: 10, end: 60}})
		upgrade := net.patch(20 * mb)
		net.ship(10, net.job("a", message.Routine, upgrade))
		net.runUntil(2)
		net.ship(10, net.job(app, message.Routine, net.patch(1000)))
		net.runUntil(4)
		soon, _ := net.nodes[10].Received(upgrade.ID)
		net.runUntil(6)
		if late, _ := net.nodes[10].Received(upgrade.ID); soon > 0 != lingers || late > 0 {
			t.Errorf("behind a patch of %s, it has %d bytes and then %d", app, soon, late)
		}
	}
}
