package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
)

func TestAnInstanceKnowsWhetherItsGenerationAbandons(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	next := manifests(2, "b")
	next.Abandon = true
	s.install(next)
	equal(t, "with --abandon", s.instances(web)[0].Abandon, true)
	s.machines[1].powerOff()
	s.Run(time.Hour)
	equal(t, "on the next machine", s.instances(web)[0].Abandon, true)
	s.install(manifests(3, "c"))
	equal(t, "in the next generation", s.instances(web)[0].Abandon, false)

	skipped := manifests(4, "d")
	skipped.Abandon = true
	s.send(skipped) // without its release
	s.install(manifests(5, "e"))
	equal(t, "in one that supersedes it", s.instances(web)[0].Abandon, true)
}

func TestAnAbandonThatWaitsBehindAStuckPurgeCallsItOff(t *testing.T) {
	t.Parallel()
	for _, next := range []message.Intent{{App: web, Generation: 3, Remove: true}, manifests(3, "b")} {
		s := newSite(t, 1, 4)
		s.install(manifests(1, "a"))
		s.outside.down = true // as if its hook failed
		s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
		s.Run(time.Hour)
		next.Abandon, next.Paused = true, true
		s.deploy(next)
		s.Run(time.Hour)
		equal(t, "while that is paused", fmt.Sprint(s.status().Generation, s.status().State), "2 rolling-out")
		next.Paused, next.Revision = false, 1
		s.send(next)
		s.expect(3, map[bool]message.State{true: message.Removed, false: message.Running}[next.Remove])
		equal(t, "whether the purge has failed", slices.ContainsFunc(s.status().Outcomes, func(o message.Outcome) bool {
			return o.Generation == 2 && o.State == message.Failed
		}), true)
		equal(t, "whether it was done", slices.Contains(s.outside.withdrawals, "2 true"), false)
	}
}

func TestAStagedAbandonCallsOffAStuckPurgeAtItsTime(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	next := manifests(3, "b")
	next.Abandon, next.NotBefore = true, s.leader().now()+2*3600
	s.deploy(next)
	s.Run(time.Hour)
	equal(t, "the purge, before that time", fmt.Sprint(s.status().Generation, s.status().State), "2 rolling-out")
	s.Run(2 * time.Hour)
	s.expect(3, message.Running)
}

func TestALaterAbandonLeavesAPurgeItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true // as if its hook failed
	// They hear of both generations before they act, as slower machines do.
	s.machines[1].Kill()
	s.machines[3].Kill()
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true, Abandon: true})
	reinstall := manifests(4, "b")
	reinstall.Abandon = true
	s.deploy(reinstall)
	s.Run(time.Minute)
	s.startAll()
	s.expect(4, message.Running)
	equal(t, "whether the purge skipped its hooks and was done", slices.Contains(s.outside.withdrawals, "3 true"), true)
}

func TestARemovalInheritsNoAbandon(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true
	skipped := manifests(2, "b")
	skipped.Abandon = true
	s.send(skipped) // without its release
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.Run(time.Hour)
	equal(t, "the purge", fmt.Sprint(s.status().Generation, s.status().State), "3 rolling-out")
}

func TestStatusNamesWhatARunningAppCannotPrune(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	for _, c := range [][2]string{{"a Widget", "still to prune: a Widget"}, {"", ""}} {
		s.machines[1].events(agent.Event{ID: s.instances(web)[0].ID, Healthy: true, Unpruned: c[0]})
		s.Run(2 * lazyDelay)
		equal(t, "its note", s.status().Note, c[1])
	}
}

func TestARemovalSaysWhatItCouldNotDeleteOutside(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.left = "a Widget stays"
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	contains(t, fmt.Sprintf("%+v", s.status()), "a Widget stays")
}

func TestARestartedInstanceIsStillOfTheLastGoodVersion(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.ask(message.Request{ID: 1, Action: message.Restart, App: web})
	s.Run(time.Hour)
	equal(t, "its restart, and whether it is good", fmt.Sprint(s.instances(web)[0].Restart, s.instances(web)[0].Good), "1 true")
}

func TestADeployThatFailsAfterARemovalWasCalledOffIsReverted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		purge    bool
		removals uint64
		lose     func(*rig)
	}{
		"a removal": {removals: 1}, "a purge": {purge: true, removals: 1}, "two purges": {purge: true, removals: 2},
		"a purge, and then lost logs": {purge: true, removals: 1, lose: (*rig).wipeControllers},
	} {
		t.Run(name, func(t *testing.T) {
			s, good := newSite(t, 1, 4), manifests(1, "a")
			s.install(good)
			s.outside.down = true // as if its hook failed
			generation := uint64(2)
			for ; generation < 2+c.removals; generation++ {
				s.send(message.Intent{App: web, Generation: generation, Remove: true, Purge: c.purge})
				s.Run(time.Hour)
			}
			for _, release := range []string{"b", "c"} {
				broken := manifests(generation, release, "APP=crash")
				broken.Abandon = true
				s.deploy(broken)
				s.Run(time.Hour)
				s.outside.down = false
				s.expect(generation, message.Failed)
				if c.lose != nil {
					c.lose(s)
				}
				s.Run(time.Hour)
				equal(t, "healthy, and the release", fmt.Sprint(s.status().Healthy, s.status().Release), fmt.Sprint(1, good.Release.Short()))
				generation++
			}
			s.send(message.Intent{App: web, Generation: generation, Remove: true, Purge: true})
			s.expect(generation, message.Removed)
			s.deploy(manifests(generation+1, "d", "APP=crash"))
			s.expect(generation+1, message.Failed)
			s.Run(time.Hour)
			equal(t, "instances after a purge that was done", len(s.instances(web)), 0)
		})
	}
}

func TestACalledOffRemovalIsRevertedThoughTheLogWasLostDuringIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true // as if its hook failed
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	s.wipeControllers()
	broken := manifests(3, "b", "APP=crash")
	broken.Abandon = true
	s.deploy(broken)
	s.Run(time.Hour)
	s.outside.down = false
	s.expect(3, message.Failed)
	s.Run(time.Hour)
	equal(t, "the release", s.status().Release, releaseOf("a").Short())
	equal(t, "whether it is healthy", s.status().Healthy > 0, true)
}

func TestARestartSaysWhichPodsItCouldNotReplace(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
	s.await("the next instance", func() bool { return len(s.instances(web)) == 1 && s.instances(web)[0].Restart == 1 })
	m := s.machines[s.instances(web)[0].machine]
	hear := m.events
	m.events = func(event agent.Event) {
		event.Unrestarted = "StatefulSet vault"
		hear(event)
	}
	m.events(agent.Event{ID: s.instances(web)[0].ID, Healthy: true})
	s.await("the answer", func() bool { return s.answers[1].ID == 1 })
	contains(t, s.answers[1].Problem, "pods of StatefulSet vault were not replaced")
}
