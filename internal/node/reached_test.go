package node

import (
	"os"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

func TestAnAppIsReachedAtTheAddressThatTheFleetHasForItsComputer(t *testing.T) {
	name, _ := os.Hostname()
	second := func(host string) []spec.Address { return []spec.Address{{Host: "192.0.2.9"}, {Host: host}} }
	for _, test := range []struct {
		controllers, machines []spec.Address
		combined              bool
		want                  string
	}{
		{second("192.0.2.1"), nil, true, "192.0.2.1"},
		{second("192.0.2.1"), second("192.0.2.2"), true, "192.0.2.2"},
		{second("0.0.0.0"), nil, true, name},
		{second("192.0.2.1"), nil, false, name},
	} {
		p := &process{Node: config.Node{Index: 1, Replicas: test.controllers, Machines: test.machines}}
		if test.combined {
			p.within = &process{}
		}
		if got := p.reachedAt(); got != test.want {
			t.Errorf("%+v: it is reached at %s", test, got)
		}
	}
}
