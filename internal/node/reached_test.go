package node

import (
	"context"
	"net"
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

type connFrom struct {
	net.Conn
	local net.TCPAddr
}

func (c *connFrom) LocalAddr() net.Addr { return &c.local }

func TestAMachineWithNoAddressIsReachedAtTheOneThatItCallsFrom(t *testing.T) {
	name, _ := os.Hostname()
	p := &process{Node: config.Node{Index: 1}}
	dial := p.source.noting(func(_ context.Context, _, from string) (net.Conn, error) {
		return &connFrom{local: net.TCPAddr{IP: net.ParseIP(from)}}, nil
	})
	for _, step := range [][2]string{{"127.0.1.1", name}, {"192.0.2.7", "192.0.2.7"}, {"127.0.0.1", "192.0.2.7"}, {"192.0.2.8", "192.0.2.8"}} {
		if _, err := dial(t.Context(), "tcp", step[0]); err != nil || p.reachedAt() != step[1] {
			t.Errorf("after a call from %s it is reached at %s: %v", step[0], p.reachedAt(), err)
		}
	}
}
