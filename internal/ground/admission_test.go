package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// offer submits some deploys at once, and counts those that are admitted.
func (s *trio) offer(m *member, count int, priority message.Priority) int {
	before := m.ground.Load().TurnedAway
	for range count {
		submission := lt.Deploy(1, "a")
		submission.Priority = &priority
		m.ground.Submit(lt.Admin, submission, func(api.Saved, error) {})
	}
	return count - (m.ground.Load().TurnedAway - before)
}

func TestAStrainedLeaderHasEveryReplicaAdmitATrickleAndThenMore(t *testing.T) {
	s := newTrio(t, 3)
	follower, _ := s.bothFollowers()
	gate := s.leader().ground.gate
	// Its probe has waited for a second, as behind very many datagrams.
	gate.probing, gate.probed = true, gate.g.loop.Elapsed()-time.Second
	gate.review()
	gate.probing = false
	s.Run(100 * time.Millisecond)
	if routine, urgent := s.offer(follower, 50, message.Routine), s.offer(follower, 50, message.Urgent); routine != firstFew+1 || urgent != 50 {
		t.Errorf("%d routine deploys were admitted, and %d urgent ones", routine, urgent)
	}
	if refusal := follower.ground.gate.Refuse(); refusal == nil || refusal.RetryAfter == 0 {
		t.Errorf("an upload meets %+v", refusal)
	}
	s.Run(strainLasts + eased*easing)
	if admitted := s.offer(follower, 50, message.Routine); admitted != 50 || follower.ground.gate.Refuse() != nil {
		t.Errorf("once it is calm, %d were admitted", admitted)
	}
}

func TestAStrainedLeaderSpacesReleasesToAllByTheirTargets(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(3*targetsAGap), s.leader().ground
	admits := func(clusters ...string) bool {
		g.gate.note(strained)
		return g.gate.take(lt.On(clusters...)) == nil
	}
	if first, second, few := admits(names...), admits(names...), admits("a"); !first || second || !few || g.gate.Refuse() != nil {
		t.Errorf("it admits a first to all: %v, a second: %v, and one to a site: %v", first, second, few)
	}
	s.Run(3 * trickleGap)
	if !admits(names...) {
		t.Error("it admits no other once the first is paid for")
	}
}

func TestALeaderWhoseCommandsWaitAdmitsNoRoutineOne(t *testing.T) {
	s := newTrio(t, 3)
	m := s.leader()
	m.ground.decider.busy = true
	s.offer(m, 1, message.Routine)
	s.Run(jammedAfter + time.Second)
	if admitted := s.offer(m, 1, message.Routine); admitted != 0 {
		t.Error("one was admitted")
	}
}

func TestAReportOfUrgentWorkPassesTheOthers(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(10 * mostRecording)
	last := names[len(names)-1]
	urgent := lt.Deploy(1, last)
	urgent.Priority = new(message.Urgent)
	s.save(urgent)
	g, read, ahead := s.leader().ground, 0, 0
	g.loop.Post(func() {
		for _, name := range names {
			g.inbox.add(unread{
				Notice: message.Notice{Slot: message.Slot{Kind: message.KindReport, From: g.ledger.Fleet().Node(name)}}, done: func() {},
				read: func(message.Notice) (ledger.Command, bool) {
					if name == last {
						ahead = read
					}
					read++
					return ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: name, Body: message.Report{Epoch: 1, Index: 1}}}, true
				},
			})
		}
	})
	s.Run(time.Minute)
	if ahead != mostRecording || read != len(names) {
		t.Errorf("it waited for %d of %d reports", ahead, read)
	}
}

func TestAWideAnswerIsBriefOnlyIfAskedAndItsForecastFollows(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(mostForecastUnasked+1), s.leader().ground
	answer := func(ask func(done func(api.Saved, error))) (answer api.Saved) {
		ask(func(saved api.Saved, err error) {
			if err != nil {
				t.Fatal(err)
			}
			answer = saved
		})
		s.Run(time.Minute)
		return answer
	}
	check := func(what string, saved api.Saved, targets int, brief bool) {
		if len(saved.Clusters) != targets || saved.Release == "" || saved.Brief != brief || (saved.Clusters[0].QuotaLeft == 0) != brief {
			t.Errorf("%s has %d targets, is brief: %v, and begins with %+v", what, len(saved.Clusters), saved.Brief, saved.Clusters[:1])
		}
	}
	for version, c := range []struct {
		targets      int
		asked, brief bool
	}{{len(names), true, true}, {len(names), false, false}, {len(names) - 1, true, false}} {
		submission := lt.Deploy(1+version, names[:c.targets]...)
		submission.Brief, submission.RequestID = c.asked, names[version]
		check("a trial", answer(func(done func(api.Saved, error)) { g.Try(lt.Admin, api.Trial{Submission: submission}, done) }), c.targets, c.brief)
		submit := func(done func(api.Saved, error)) { g.Submit(lt.Admin, submission, done) }
		saved := answer(submit)
		check("an answer", saved, c.targets, c.brief)
		check("a repeat", answer(submit), c.targets, c.brief)
		check("a forecast", answer(func(done func(api.Saved, error)) { Forecast(g, lt.Admin, saved.App, saved.Generation, done) }), c.targets, false)
	}
	stranger := api.Caller{Name: "other", Grants: []api.Grant{{Role: api.Viewer, Clusters: []string{"a"}}}}
	var refusal error
	Forecast(g, stranger, "nav", 1, func(_ api.Saved, err error) { refusal = err })
	s.Run(time.Minute)
	if api.KindOf(refusal) != api.NotFound {
		t.Errorf("a viewer of none of its clusters is told %v", refusal)
	}
}
