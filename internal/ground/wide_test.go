package ground

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/agenda"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// widen adds clusters that only the ledger knows of.
func (s *trio) widen(count int) (names []string) {
	fleet := lt.Fleet()
	for i := range count {
		names = append(names, fmt.Sprintf("shop-%04d", i))
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: names[i], Node: contact.Node(100 + i)}, Machines: 1, Quota: lt.Quota})
	}
	s.commit(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
	return names
}

func TestAReleaseToAllIsPostedInSlicesAndANewLeaderPostsTheUrgentFirst(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(1000)
	offered, most, posted := s.tap(), 0, 0
	s.leader().ground.Submit(lt.Admin, lt.Deploy(1, names...), func(saved api.Saved, err error) {
		if err != nil || len(saved.Clusters) != len(names) {
			t.Errorf("%d targets were described: %v", len(saved.Clusters), err)
		}
	})
	s.RunUntil(time.Minute, func() bool {
		most, posted = max(most, len(offered)-posted), len(offered)
		return false
	})
	if posted != len(names) || most > pairsASlice {
		t.Fatalf("%d intents were posted, and %d in one turn", posted, most)
	}

	urgent := lt.Deploy(2, names[999])
	urgent.Priority = new(message.Urgent)
	s.save(urgent)
	g, successor := s.leader().ground, board{}
	g.outbox.node = successor
	g.outbox.forget()
	g.follower.lead()
	if g.follower.agenda.Slice(); !successor["1 1099 SHOP-0999/NAV/2"] || len(successor) > pairsASlice {
		t.Errorf("the first %d intents lack the urgent one", len(successor))
	}
}

func TestOperatorsPassReportsAndStarveNone(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(10*mostDecided), s.leader().ground
	var heard, heardByRollback, heardByLast int
	for _, name := range names {
		g.commit(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Index: 1}}}, func(uint64, error) { heard++ })
	}
	for range 2 * mostPassed * mostOperated {
		g.commit(ledger.Command{Caller: &lt.Admin, Backup: true}, func(uint64, error) { heardByLast = heard })
	}
	audited := 0
	g.commit(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: lt.Act(api.Rollback, "a")}}, func(uint64, error) {
		heardByRollback = heard
		for range g.ledger.Audit("", 1<<60) {
			audited++
		}
	})
	if s.Run(time.Minute); heardByRollback != 0 || audited > 2 || heardByLast == 0 || heardByLast > 3*mostDecided || heard != len(names) {
		t.Errorf("the rollback waited for %d reports and was audited as entry %d; the last command waited for %d reports of %d", heardByRollback, audited, heardByLast, heard)
	}
}

func TestUnderOverloadRoutineSubmissionsAreToldToRetryAndUrgentOnesPass(t *testing.T) {
	s := newTrio(t, 3)
	m, secure := s.leader(), s.leader().secure
	var held []func(error)
	m.secure = func(_ digest.Sum, done func(error)) { held = append(held, done) }
	for range mostRoutine {
		m.ground.Submit(lt.Admin, lt.Deploy(1, "a"), func(api.Saved, error) {})
	}
	s.Run(time.Second)
	m.secure = secure
	routine, urgent := lt.Deploy(2, "b"), lt.Deploy(3, "b")
	routine.RequestID, urgent.Priority = "routine", new(message.Urgent)
	if _, err := s.submit(routine); api.KindOf(err) != api.Unavailable || m.ground.Load().TurnedAway != 1 {
		t.Errorf("a routine deploy gave %v", err)
	}
	s.save(urgent)
	s.save(lt.Act(api.Cancel, "b"))
	for _, done := range held {
		done(nil)
	}
	s.Run(time.Minute)
	s.save(routine)
}

func TestAnUrgentCommandOvertakesAReleaseToAllAndStarvesNone(t *testing.T) {
	for _, priority := range []message.Priority{message.Routine, message.Urgent} {
		t.Run(priority.String(), func(t *testing.T) { checkOvertaking(t, priority) })
	}
}

func checkOvertaking(t *testing.T, priority message.Priority) {
	s := newTrio(t, 3)
	names, g := s.widen(usualWide+1), s.leader().ground
	var order []uint64
	wide, urgentOnes := uint64(0), 0
	submit := func(submission api.Submission, done func(uint64)) {
		g.commit(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: submission}}, func(generation uint64, err error) {
			if err != nil {
				t.Error(err)
			}
			order = append(order, generation)
			done(generation)
		})
	}
	toAll := lt.Deploy(1, names...)
	toAll.Priority = &priority
	submit(toAll, func(generation uint64) { wide = generation })
	var last *apart
	s.RunUntil(time.Minute, func() bool {
		if now := g.decider.apart; now != nil && now != last {
			last, urgentOnes = now, urgentOnes+1
			urgent := lt.Deploy(1+urgentOnes, names[0])
			urgent.Priority = new(message.Urgent)
			submit(urgent, func(uint64) {})
		}
		return false
	})
	if wide != mostOvertaken+1 || urgentOnes != mostOvertaken+1 || !slices.IsSorted(order) || len(order) != urgentOnes+1 {
		t.Errorf("the release to all is generation %d, among %v", wide, order)
	}
	if steps := g.ledger.Pair(names[0], lt.App).Steps; len(steps) != len(order) || g.ledger.Pair(names[1], lt.App).Newest().Generation != wide {
		t.Errorf("the first site has %d steps", len(steps))
	}
}

// A search for wanted contact time does that to a new leader's sites.
func TestSitesThatAreFinishedOutOfTurnHaveNoOthersDraftedAgain(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(1000)
	s.save(lt.Deploy(1, names...))
	s.Run(time.Minute)
	g, made := s.leader().ground, map[*draft]bool{}
	g.outbox.forget()
	g.follower.lead()
	if !g.gate.IsStrained() {
		t.Error("a leader with every intent to post has time for other work")
	}
	for _, name := range slices.Backward(names) {
		g.follower.agenda.Finish(name)
		for _, drafts := range g.outbox.drafts {
			for i := range drafts {
				made[&drafts[i]] = true
			}
		}
	}
	if len(made) == 0 || len(made) > len(names) {
		t.Errorf("%d intents were drafted ahead, for %d sites", len(made), len(names))
	}
}

// stalledLoop runs no spare work, as if there were too much of it ever to end.
type stalledLoop struct{ loop.Loop }

func (l stalledLoop) Spare(func()) loop.Timer { return l.After(24*time.Hour, func() {}) }

func TestAReplicaThatIsStillReadingTheSitesLeavesTheLeadToAnother(t *testing.T) {
	for which := range 2 {
		s := newTrio(t, 3)
		s.widen(1000)
		leader := s.leader()
		others := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m == leader })
		reading := others[which].ground
		reading.follower.agenda = agenda.New(stalledLoop{reading.loop}, 1, reading.follower.work)
		clear(reading.follower.offered)
		reading.note(ledger.Change{})
		s.Run(time.Second)
		leader.host.Partition()
		if s.Run(time.Minute); s.leader() != others[1-which] || s.leader().ground.inbox == nil {
			t.Errorf("the next leader sends nothing, with %d sites unread", s.leader().ground.follower.unread)
		}
	}
}

func TestOnlyClustersThatKnowEachOthersKeysOpenEachOthersWaves(t *testing.T) {
	const relay, firstShop, mostAcquainted = 99, 100, 128
	for _, count := range []int{mostAcquainted, mostAcquainted + 1} {
		fleet := lt.Fleet()
		fleet.Relays = []spec.Relay{{Site: spec.Site{Name: "hub", Node: relay}, Storage: 1e9}}
		var contacts []contact.Contact
		for i := range count {
			shop := spec.Site{Name: fmt.Sprint("shop-", i), Node: contact.Node(firstShop + i)}
			fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: shop, Machines: 1, Quota: lt.Quota})
			for _, link := range []contact.Link{{From: relay, To: shop.Node}, {From: shop.Node, To: relay}} {
				contacts = append(contacts, contact.Contact{From: link.From, To: link.To, Start: world.Epoch, End: world.Epoch.Add(time.Hour), Rate: 1000})
			}
		}
		s, deploy := newTrioOf(t, 3, level.Top, fleet, contacts...), lt.Deploy(1, "shop-0", "shop-1")
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On("shop-0")}}
		number := s.save(deploy)
		if saved, _ := s.leader().ground.ledger.Generation(lt.App, number); (saved.Waves.Hearing != nil) != (count == mostAcquainted) {
			t.Errorf("among %d clusters, the hearing is %v", count, saved.Waves.Hearing)
		}
	}
}

func TestARepeatedReleaseToAllWaitsForNoSecondSnapshot(t *testing.T) {
	s := newTrio(t, 3)
	deploy, g := lt.Deploy(1, s.widen(usualWide+1)...), s.leader().ground
	command := ledger.Command{Caller: &lt.Admin, Request: ledger.NewRequest(lt.Admin, "one", deploy), Submit: &ledger.Submit{Submission: deploy}}
	var answers []uint64
	for range 3 {
		g.commit(command, func(generation uint64, _ error) { answers = append(answers, generation) })
	}
	decidedApart := map[*apart]bool{}
	s.RunUntil(time.Minute, func() bool {
		if g.decider.apart != nil {
			decidedApart[g.decider.apart] = true
		}
		return false
	})
	if len(decidedApart) != 1 || !slices.Equal(answers, []uint64{1, 1, 1}) {
		t.Errorf("%d were decided apart, and the answers are %v", len(decidedApart), answers)
	}
}
