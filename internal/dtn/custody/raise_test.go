package custody

import (
	"slices"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestARaiseClearsARelayOfWhatWasWithdrawnBeforeIt(t *testing.T) {
	t.Parallel()
	net := newNetworkAt(t, level.Previous, ample, []window{{a: 1, b: 2, start: 1, end: 300}, {a: 2, b: 10, start: 200, end: 300}})
	atRelay := func() (keys []string) {
		for _, signed := range net.nodes[2].Carry(10) {
			if notice, _ := message.ParseNotice(signed); notice.Slot.Kind == message.KindIntent {
				keys = append(keys, notice.Slot.Key)
			}
		}
		return keys
	}
	net.runUntil(2)
	for _, key := range []string{"offered", "withdrawn"} {
		net.nodes[ground].Post(message.KindIntent, 10, key, []byte{0xa0})
	}
	net.runUntil(4)
	net.nodes[ground].Withdraw(message.KindIntent, 10, "withdrawn")
	if got := atRelay(); len(got) != 2 {
		t.Fatalf("before the raise, the relay has %v", got)
	}
	net.recharter(func(c *message.Charter) {
		for i := range c.Members {
			c.Members[i].Level = level.Top
		}
	})
	net.runUntil(6)
	if got := atRelay(); !slices.Equal(got, []string{"offered"}) {
		t.Errorf("after the raise, the relay has %v", got)
	}
}
