package gateway_test

import (
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/gateway"
	"lodestar/internal/dtn/link/linktest"
	"lodestar/internal/platform/loop/looptest"
)

func TestANewKeyCrossesAGatewayAheadOfWhatItSigns(t *testing.T) {
	lp, keys := looptest.New(t, 100), make([]linktest.Keys, 2)
	keys[0].Rotate()
	keyed := func(self contact.Node) *site {
		return startWith(t, lp, self, gateway.Gateway{Connect: "relay:4556", Peers: []contact.Node{3 - self}}, func(config *gateway.Config) {
			config.Keys, config.Hellos = keys[self-1].Key, &keys[self-1]
		})
	}
	a, b := keyed(1), keyed(2)
	a.queue(20, 100)
	go relay(a, b, func(*bundle.Bundle) {})
	lp.Await(func() bool { return len(b.received) == 20 })
	if keys[1].Edition() != 1 {
		t.Errorf("the receiver has key %d", keys[1].Edition())
	}
}
