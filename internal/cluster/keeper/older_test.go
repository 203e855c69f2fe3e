package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// olderProgram makes itself known with a 0, and repeats whatever it is sent.
type olderProgram struct{ net lan.Net }

func (o olderProgram) Up(peer lan.Peer)                   { o.Receive(peer, order.Encode(uint64(0))) }
func (o olderProgram) Down(lan.Peer)                      {}
func (o olderProgram) Receive(peer lan.Peer, data []byte) { o.net.Send(peer, lan.Agents, data) }

type olderListener struct{ keeper *Keeper }

func (o olderListener) Up(lan.Peer)   {}
func (o olderListener) Down(lan.Peer) {}

func (o olderListener) Receive(peer lan.Peer, data []byte) {
	switch nonce, _ := order.Decode[uint64](data); {
	case o.keeper.config.Self.Machine:
	case nonce == 0:
		o.keeper.NoteOlder(peer, true)
	default:
		o.keeper.Echoed(peer, nonce)
	}
}

// swap starts a machine again with an empty disk, on either program.
func (s *site) swap(n *node, older bool) {
	n.Kill()
	n.Disk().Wipe()
	n.older = older
	n.Start()
}

func TestNothingRecordedIsMissedWhileMachinesChangeTheirPrograms(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, seed, 1+int(seed%6))
			for range 300 {
				asker, machine := s.nodes[s.random.IntN(lan.Replicas)], s.nodes[lan.Replicas+s.random.IntN(len(s.nodes)-lan.Replicas)]
				switch other := s.nodes[s.random.IntN(len(s.nodes))]; s.random.IntN(6) {
				case 0:
					s.swap(machine, s.random.IntN(2) == 0)
				case 1, 2:
					world.Cut(asker.Host, other.Host)
					s.After(time.Millisecond<<s.random.IntN(15), func() { world.Mend(asker.Host, other.Host) })
				default:
					s.ask(asker)
				}
				s.Run(time.Duration(s.random.ExpFloat64() * float64(100*time.Microsecond<<s.random.IntN(15))))
			}
			if len(s.recorded) == 0 {
				t.Fatal("nothing was recorded")
			}
		})
	}
}

func TestAnOlderMachineCountsOnlyWhileItAnswers(t *testing.T) {
	s := newSite(t, 1, 2)
	machines := s.nodes[lan.Replicas:]
	for _, n := range machines {
		s.swap(n, true)
	}
	s.Run(time.Second)
	for _, n := range machines {
		n.Pause()
	}
	recorded := false
	s.record(s.nodes[0].keeper, func() { recorded = true })
	if s.Run(2 * time.Second); recorded || !s.nodes[0].keeper.Older(machines[0].peer) {
		t.Fatalf("recorded: %v, or the session has ended", recorded)
	}
	machines[0].Resume()
	if s.Run(time.Minute); !recorded {
		t.Fatal("three controllers and an older machine answer, and nothing is recorded")
	}
}

func TestOlderMachinesLetOnlyOneSideOfASplitDeclare(t *testing.T) {
	s := newSite(t, 1, 5)
	for _, n := range s.nodes[lan.Replicas:] {
		s.swap(n, true)
	}
	world.Cut(s.nodes[0].Host, s.nodes[1].Host)
	world.Cut(s.nodes[0].Host, s.nodes[2].Host)
	s.Run(time.Minute)
	var fences []bool
	for _, n := range s.nodes[:lan.Replicas] {
		fences = append(fences, n.keeper.Fences(n.keeper.Moment()))
	}
	if !slices.Equal(fences, []bool{false, true, true}) {
		t.Fatalf("which controllers could declare: %v", fences)
	}
}
