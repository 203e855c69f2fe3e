package lan_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// greeter says its name to each peer that comes up, and notes all that it hears.
type greeter struct {
	net   lan.Net
	name  string
	heard map[string]int
}

func greet(net lan.Net, name string) *greeter {
	g := &greeter{net, name, map[string]int{}}
	net.Handle(lan.Agents, g)
	return g
}

func (g *greeter) Up(peer lan.Peer)                   { g.net.Send(peer, lan.Agents, []byte(g.name)) }
func (g *greeter) Down(peer lan.Peer)                 { g.heard[peer.String()+" is down"]++ }
func (g *greeter) Receive(peer lan.Peer, name []byte) { g.heard[fmt.Sprintf("%v is %s", peer, name)]++ }

func TestJoinedMembersKeepTheirSessionAndHearNoImpostor(t *testing.T) {
	w := world.New(1)
	site := w.NewSite("site")
	var controller, agent *greeter
	host := site.Add(lan.Replica(0), func(p *world.Process) {
		first, second := lan.Join(p.Post, lan.Replica(0), p.Net(), lan.Machine(0), p.GuestNet())
		controller, agent = greet(first, "here"), greet(second, "here")
	})
	host.Start()
	for index, name := range []string{"an impostor", "there"} {
		site.Add(lan.Machine(index), func(p *world.Process) { greet(p.Net(), name) }).Start()
	}
	w.Run(time.Second)
	host.Partition()
	w.Run(time.Minute)
	const want = "map[machine/0 is here:1 machine/1 is down:1 machine/1 is there:1] map[replica/0 is here:1]"
	if got := fmt.Sprint(controller.heard, agent.heard); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
