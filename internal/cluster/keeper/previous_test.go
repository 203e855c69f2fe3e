package keeper

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// olderNet makes a keeper an older program's, by taking from its packets what that lacks.
type olderNet struct {
	lan.Net
	lan.Handler
}

func unlevelled(data []byte) []byte {
	m, _ := order.Decode[packet](data)
	m.Standing, m.Completes = Standing{}, false
	return order.Encode(m)
}

func (o *olderNet) Handle(channel lan.Channel, handler lan.Handler) {
	o.Handler = handler
	o.Net.Handle(channel, o)
}

func (o *olderNet) Send(to lan.Peer, channel lan.Channel, data []byte) {
	o.Net.Send(to, channel, unlevelled(data))
}

func (o *olderNet) Receive(from lan.Peer, data []byte) { o.Handler.Receive(from, unlevelled(data)) }

func (s *site) configOf(n *node, p *world.Process) Config {
	config := Config{Loop: p, KV: p.KV(), Net: p.Net(), Self: n.peer}
	if n.older {
		config.Net = &olderNet{Net: p.Net()}
		return config
	}
	config.Gap = func() known.Value {
		s.gaps++
		return known.Value{}
	}
	return config
}

func newRaisedSite(t *testing.T, seed uint64, machines int) *site {
	s := newSite(t, seed, machines)
	NoteLevel(s.nodes[0].keeper, level.Top)
	s.Run(time.Second)
	s.record(s.nodes[0].keeper, func() {})
	s.Run(time.Second)
	return s
}

func (s *site) reinstall(n *node) {
	n.Kill()
	n.Disk().Wipe()
	n.older = true
	n.Start()
	s.Run(time.Minute)
}

func (s *site) upgrade(n *node) {
	if got := n.keeper.Apps(); slices.Contains(got, app) {
		s.t.Errorf("the older program on %v was told of %v", n.peer, got)
	}
	// A controller has written that for itself.
	n.Process().KV().Write(&disk.Batch{Changes: []disk.Change{{Key: completeKey, Delete: true}}})
	n.Process().KV().Sync(func() {})
	s.Run(time.Second)
	n.Kill()
	n.older = false
	n.Start()
	if !n.peer.Machine { // from its charter
		NoteLevel(n.keeper, level.Top)
	}
}

func (s *site) recordsUpgrade(n *node) (done bool) {
	n.keeper.Record(known.Value{Apps: map[string]known.App{spec.SelfApp: {Purge: uint64(s.Now())}}}, func() { done = true })
	s.Run(time.Minute)
	return done
}

// Nodes are reinstalled one after another, each once the last has caught up, and are then upgraded in a drawn order.
func TestOlderKeepersCarryTheUpgradeAndNoLookTrustsThemWithAnotherApp(t *testing.T) {
	gaps := map[bool]int{}
	for seed := range 3 * *seeds {
		s := newRaisedSite(t, seed, 1+int(seed%4))
		drawn := s.random.Perm(len(s.nodes))[:1+s.random.IntN(len(s.nodes))]
		for _, i := range drawn {
			s.reinstall(s.nodes[i])
		}
		s.random.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
		for _, i := range drawn {
			asker := s.nodes[s.random.IntN(lan.Replicas)]
			if !s.recordsUpgrade(asker) {
				t.Fatalf("seed %d: %v cannot record the upgrade", seed, asker.peer)
			}
			s.upgrade(s.nodes[i])
			s.lookFromAll()
		}
		finished := false
		s.nodes[0].keeper.Record(known.Value{Apps: map[string]known.App{app: {}}}, func() { finished = true })
		if s.Run(time.Minute); !finished {
			t.Fatalf("seed %d: nothing can be recorded although every node is upgraded", seed)
		}
		if quorum := s.nodes[0].keeper.Site().Newest().WriteQuorum(); s.gaps > 0 && len(drawn) < quorum {
			t.Errorf("seed %d: the ground is asked, though only %d keepers were reinstalled", seed, len(drawn))
		}
		gaps[s.gaps > 0]++
	}
	if len(gaps) < 2 {
		t.Errorf("the draws with a gap and without are %v", gaps)
	}
}

func (s *site) lookFromAll() {
	for _, n := range s.nodes[:lan.Replicas] {
		if k, before := n.keeper, maps.Clone(s.recorded); !n.older {
			k.Look(func() {
				if s.gaps == 0 {
					s.check(k, "look", before)
				}
			}, app)
		}
	}
	s.Run(time.Minute)
}

func TestARecordOfAnAppWaitsUntilEnoughKeepersAreUpgraded(t *testing.T) {
	s := newRaisedSite(t, 1, 1)
	s.reinstall(s.nodes[1])
	s.reinstall(s.nodes[3])
	recorded := false
	s.record(s.nodes[0].keeper, func() { recorded = true })
	s.Run(time.Hour)
	waited := !recorded && s.recordsUpgrade(s.nodes[0])
	s.upgrade(s.nodes[3])
	s.Run(time.Minute)
	if got := fmt.Sprint(waited, recorded); got != "true true" {
		t.Errorf("whether it waited, and whether it is recorded: %s", got)
	}
}

// Release 4.0 at a site of the fifth level is shown no app, and yet notes that a look of its own has filled it.
func TestADiskThatAProgramOfTheFourthLevelCallsCompleteCountsOnlyIfItWasSoBeforeTheRaise(t *testing.T) {
	s := newSite(t, 1, 1)
	s.record(s.nodes[0].keeper, func() {})
	s.Run(time.Minute)
	n := s.nodes[1]
	kv := n.Process().KV()
	markedByFourth := func() { kv.Write(&disk.Batch{Changes: []disk.Change{{Key: completeKey, Value: []byte{1}}}}) }
	markedByFourth()
	NoteLevel(n.keeper, level.Fifth)
	s.Run(time.Minute)
	before := storedStanding(kv).Complete
	markedByFourth()
	if after := storedStanding(kv).Complete; before != known.Unsure || after != known.Empty {
		t.Errorf("a mark from before the raise gives %v, and a later one %v", before, after)
	}
	fromFourth := packet{Standing: Standing{Program: level.Fourth}, Completes: true}
	if screen(n.keeper, &peer{}, &fromFourth); fromFourth.Completes {
		t.Error("that program's word makes another keeper complete")
	}
}
