package keeper

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

var seeds = flag.Uint64("seeds", 60, "how many drawn runs to play")

type node struct {
	*world.Host
	peer   lan.Peer
	keeper *Keeper
	disks  []world.Snapshot
	// lost is set from the loss of its disk until it is sure again.
	lost bool
	// older has it start as a program below the site's level.
	older bool
}

// site records numbered facts, each as a claim. It fails if any look or record
// lacks one that was recorded before it began, or two records are not in a chain.
type site struct {
	*world.World
	t        *testing.T
	random   *rand.Rand
	nodes    []*node
	facts    uint64
	recorded map[uint64]bool
	// gaps counts the times that the ground would have been asked for all that was recorded.
	gaps int
}

const app = "app"

func newSite(t *testing.T, seed uint64, machines int) *site {
	s := &site{World: world.New(seed), t: t, recorded: map[uint64]bool{}}
	s.random = s.NewRand("test")
	network := s.NewSite("site")
	for i := range lan.Replicas + machines {
		n := &node{peer: lan.Replica(i)}
		if i >= lan.Replicas {
			n.peer = lan.Machine(i - lan.Replicas)
		}
		n.Host = network.Add(n.peer, func(p *world.Process) {
			var err error
			if n.keeper, err = New(s.configOf(n, p)); err != nil {
				t.Fatal(err)
			}
		})
		n.Start()
		s.nodes = append(s.nodes, n)
	}
	s.Run(time.Second)
	first := s.nodes[0].keeper
	first.Declare(Declaration{Roster: s.roster(machines)}, func(made bool) {
		if !made {
			t.Fatal("the first roster was not made")
		}
	})
	s.Run(time.Second)
	return s
}

// roster names the controllers, and some machines.
func (s *site) roster(machines int) known.Roster {
	chosen := s.random.Perm(len(s.nodes) - lan.Replicas)[:machines]
	slices.Sort(chosen)
	return known.Roster{Controllers: []int{0, 1, 2}, Machines: chosen}
}

func (s *site) check(k *Keeper, what string, facts map[uint64]bool) {
	for fact := range facts {
		if !slices.ContainsFunc(k.App(app).Claims, func(c known.Claim) bool { return c.ID == fact }) {
			s.t.Fatalf("at %v a %s by %v lacks fact %d", s.Now(), what, k.config.Self, fact)
		}
	}
}

func (s *site) record(k *Keeper, done func()) {
	s.facts++
	before := maps.Clone(s.recorded)
	k.Record(known.Value{Apps: map[string]known.App{app: {Claims: []known.Claim{{ID: s.facts, Generation: 1}}}}}, func() {
		s.check(k, "record", before)
		// Of two records that overlap, one holds all of the other.
		own := k.App(app).Claims
		if slices.ContainsFunc(own, func(c known.Claim) bool { return !s.recorded[c.ID] }) {
			s.check(k, "record", s.recorded)
		}
		for _, claim := range own {
			s.recorded[claim.ID] = true
		}
		done()
	})
}

func (s *site) ask(n *node) {
	n.Process().Post(func() {
		switch k, before := n.keeper, maps.Clone(s.recorded); s.random.IntN(8) {
		case 0:
			k.Change(s.roster(1+s.random.IntN(len(s.nodes)-lan.Replicas)), func() {})
		case 1, 2, 3:
			k.Look(func() { s.check(k, "look", before) }, app)
		default:
			s.record(k, func() {})
		}
	})
}

func (s *site) strike(n *node) {
	lost := 0
	for _, other := range s.nodes {
		if other.lost = other.lost && (other.Process() == nil || other.keeper.trust != known.Sure); other.lost {
			lost++
		}
	}
	lasting := time.Duration(s.random.ExpFloat64() * float64(time.Millisecond<<s.random.IntN(13)))
	switch s.random.IntN(6) {
	case 0:
		n.Pause()
		s.After(lasting, n.Resume)
	case 1:
		other := s.nodes[s.random.IntN(lan.Replicas)]
		world.Cut(n.Host, other.Host)
		s.After(lasting, func() { world.Mend(n.Host, other.Host) })
	case 2:
		n.Disk().SetFull(true)
		s.After(lasting, func() { n.Disk().SetFull(false) })
	case 3:
		n.disks = append(n.disks, n.Disk().Snapshot())
	default:
		n.Kill()
		s.After(lasting, n.Start)
		if n.keeper = new(Keeper); lost >= 2 && !n.lost {
			return
		}
		if n.lost = true; len(n.disks) > 0 && s.random.IntN(3) > 0 {
			n.Disk().Restore(n.disks[s.random.IntN(len(n.disks))])
		} else {
			n.Disk().Wipe()
		}
	}
}

func TestNothingRecordedIsMissedWhileTwoDisksAtATimeAreLost(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, seed, 1+int(seed%6))
			for range 200 {
				if n := s.nodes[s.random.IntN(lan.Replicas)]; s.random.IntN(3) > 0 && n.Process() != nil {
					s.ask(n)
				} else {
					s.strike(s.nodes[s.random.IntN(len(s.nodes))])
				}
				s.Run(time.Duration(s.random.ExpFloat64() * float64(100*time.Microsecond<<s.random.IntN(14))))
			}
			s.Run(10 * time.Minute)
			finished := false
			s.record(s.nodes[0].keeper, func() { finished = true })
			if s.Run(time.Minute); !finished {
				t.Fatal("nothing can be recorded although every node is up")
			}
		})
	}
}

// Here a record lies on as few keepers as will do. Two of those then lose it, and
// the look that follows is offered those that never had it.
func TestNothingRecordedIsMissedWhenItsHoldersFail(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, seed, 1+int(seed%6))
			for range 5 {
				order := s.random.Perm(len(s.nodes))
				quorum := s.nodes[0].keeper.Site().Newest().WriteQuorum()
				holders, others := order[:quorum], order[quorum:]
				old := []world.Snapshot{s.nodes[holders[0]].Disk().Snapshot(), s.nodes[holders[1]].Disk().Snapshot()}
				s.askAmong(others, func(k *Keeper) { s.record(k, func() {}) })
				for i, disk := range old {
					s.nodes[holders[i]].Kill()
					s.nodes[holders[i]].Disk().Restore(disk)
				}
				for _, i := range holders[2:] {
					s.nodes[i].Partition()
				}
				for _, n := range s.nodes {
					n.Start()
				}
				s.askAmong(holders[2:], func(k *Keeper) {
					before := maps.Clone(s.recorded)
					k.Look(func() { s.check(k, "look", before) }, app)
				})
				for _, n := range s.nodes {
					n.Heal()
				}
				s.Run(time.Minute)
			}
		})
	}
}

// askAmong cuts some nodes off and no others, and lets the controllers that are left ask.
func (s *site) askAmong(absent []int, ask func(*Keeper)) {
	for i, n := range s.nodes {
		if slices.Contains(absent, i) {
			n.Partition()
		} else {
			n.Heal()
		}
	}
	s.Run(10 * time.Second)
	for i, n := range s.nodes[:lan.Replicas] {
		if !slices.Contains(absent, i) {
			ask(n.keeper)
		}
	}
	s.Run(10 * time.Second)
}

func TestFullDisksCanBeReadButRecordNothing(t *testing.T) {
	s := newSite(t, 1, 3)
	for _, n := range s.nodes[lan.Replicas:] {
		n.Disk().SetFull(true)
	}
	k, looked, recorded := s.nodes[0].keeper, false, false
	s.record(k, func() { recorded = true })
	k.Look(func() { looked = true })
	if s.Run(time.Minute); !looked || recorded {
		t.Fatalf("looked: %v, recorded: %v", looked, recorded)
	}
	s.nodes[lan.Replicas].Disk().SetFull(false)
	if s.Run(time.Second); !recorded {
		t.Fatal("a write quorum has room, and nothing is recorded")
	}
}

func TestDeclarationNeedsAWriteQuorumFromBeforeItsMoment(t *testing.T) {
	for restarted, want := range []bool{true, true, true, false} {
		s := newSite(t, 1, 3)
		k := s.nodes[0].keeper
		moment := k.Moment()
		for _, n := range s.nodes[lan.Replicas:][:restarted] {
			n.Kill()
			n.Start()
		}
		s.Run(time.Second)
		got := !want
		k.Declare(Declaration{Roster: s.roster(3), Since: moment}, func(made bool) { got = made })
		if s.Run(time.Minute); got != want {
			t.Errorf("with %d of 6 keepers restarted, the declaration was made: %v", restarted, got)
		}
	}
}
