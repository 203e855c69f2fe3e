package cluster

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// outside is a Kubernetes cluster, which the odd machines reach.
type outside struct {
	down        bool
	left        string
	withdrawals []string
	undoes      []bool
	givesBack   []bool
	// confirmed are the generations of the instances that have been.
	confirmed    []uint64
	confirmedIDs []string
	// held counts the releases that the machine had at the end of each withdrawal.
	held []int
	// played is set where the test sends the result of each check.
	played bool
}

type fakeWithdrawer struct{ *fakeRuntime }

// Watch leaves events to the runtime that it shares its programs with.
func (fakeWithdrawer) Watch(func(agent.Event)) []agent.Instance { return nil }

func (r fakeWithdrawer) Withdraw(w agent.Withdrawal, done func(string, error)) {
	r.site.outside.undoes = append(r.site.outside.undoes, w.Undoes)
	r.site.outside.givesBack = append(r.site.outside.givesBack, w.GivesBack)
	err, o := errors.New("the API is down"), &r.site.outside
	if !o.down || w.Abandon {
		err, o.withdrawals = nil, append(o.withdrawals, fmt.Sprint(w.Generation, w.Data))
	} else if w.Yields {
		err = agent.ErrCalledOff
	}
	r.Process().Post(func() {
		o.held = append(o.held, len(r.whole))
		done(o.left, err)
	})
}

func (r fakeWithdrawer) TellsEveryCheck() bool { return r.site.outside.played }

func (r fakeWithdrawer) Confirm(id string) {
	if p := r.programs[id]; p != nil {
		r.site.outside.confirmed = append(r.site.outside.confirmed, p.Generation)
		r.site.outside.confirmedIDs = append(r.site.outside.confirmedIDs, id)
	}
}

func (r *fakeRuntime) equip(config *agent.Config) {
	if r.index%2 == 1 {
		config.Runtimes[spec.Kubernetes], config.Labels[spec.Kubernetes.Label()] = fakeWithdrawer{r}, "true"
	}
}

func manifests(generation uint64, release string, settings ...string) message.Intent {
	next := intent(generation, release, settings...)
	next.Spec.Runtime, next.Spec.Replicas, next.Spec.Command, next.Spec.Hooks.BeforeRollout = spec.Kubernetes, 1, nil, nil
	return next
}

func TestOnlyARemovalTakesDownWhatRunsInKubernetes(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	equal(t, "the machine", s.where(web), "[1]")
	s.deploy(manifests(2, "b", "APP=crash"))
	s.expect(2, message.Failed)
	s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 1})
	s.Run(time.Hour)
	equal(t, "the machine and withdrawals", fmt.Sprint(s.where(web), s.outside.withdrawals), "[3][]")

	s.outside.down = true
	s.send(message.Intent{App: web, Generation: 3, Remove: true})
	s.Run(time.Hour)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "the state while the API is down", s.status().State, message.RollingOut)
	contains(t, fmt.Sprintf("%+v", s.status()), "the API is down")
	s.outside.down = false
	s.expect(3, message.Removed)
	contains(t, fmt.Sprint(s.outside.withdrawals), "[3 false")
}

func TestALatePurgeNamesItsOwnGeneration(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.machines[1].powerOff()
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.expect(2, message.Removed)
	equal(t, "what another machine has withdrawn", fmt.Sprint(s.outside.withdrawals), "[2 true]")
	s.install(manifests(3, "b"))
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "the withdrawals", fmt.Sprint(s.outside.withdrawals), "[2 true 2 true]")
}

func TestAPurgeLongAfterARemovalNeedsNoMachineThatRanTheApp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.machines[1].powerOff()
	s.outside.withdrawals = nil
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.expect(3, message.Removed)
	equal(t, "the withdrawals", fmt.Sprint(s.outside.withdrawals), "[3 true]")

	// The app has left Kubernetes for good.
	s.outside.down = true
	s.install(intent(4, "b"))
	s.send(message.Intent{App: web, Generation: 5, Remove: true})
	s.expect(5, message.Removed)
}

func TestAPurgeAfterALostLogNeedsNoMachineThatRanTheApp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 6)
	s.install(manifests(1, "a"))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.wipeControllers()
	s.machines[1].powerOff()
	s.outside.withdrawals = nil
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.expect(3, message.Removed)
	equal(t, "the withdrawals", fmt.Sprint(slices.Compact(s.outside.withdrawals)), "[3 true]")

	s.outside.down = true
	s.install(intent(4, "b"))
	s.send(message.Intent{App: web, Generation: 5, Remove: true, Purge: true})
	s.expect(5, message.Removed)
}

func TestAnInstanceKnowsWhetherItsGenerationIsARollback(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	for i, rollback := range []bool{false, true, false} {
		next := manifests(uint64(i+1), fmt.Sprint(i))
		next.Rollback = rollback
		s.install(next)
		equal(t, "whether it is a rollback", s.instances(web)[0].Rollback, rollback)
	}
}

func TestAnInstanceIsConfirmedOnlyOnceItsGenerationRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	confirmed := func() string { return fmt.Sprint(slices.Compact(slices.Clone(s.outside.confirmed))) }
	s.install(manifests(1, "a"))
	next := manifests(2, "b")
	next.Spec.Rollout.MinHealthy = spec.Duration(time.Hour)
	s.deploy(next)
	s.Run(30 * time.Minute)
	equal(t, "on trial", fmt.Sprint(s.instances(web)[0].Generation, confirmed()), "2[1]")
	s.Run(time.Hour)
	s.expect(2, message.Running)
	equal(t, "once it runs", confirmed(), "[1 2]")
}

func TestARollbackOfAHeldInstallIsNoRemoval(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		s := newSite(t, 1, 4)
		first := manifests(1, "a", "APP=crash")
		first.Spec.Rollout.OnFailure = spec.Hold
		s.deploy(first)
		s.expect(1, message.Failed)
		if away {
			s.machines[1].powerOff()
		}
		s.send(message.Intent{App: web, Generation: 2, Rollback: true, LastGood: true})
		s.Run(time.Hour)
		equal(t, "whether it undoes", fmt.Sprint(slices.Compact(s.outside.undoes)), "[true]")
		s.outside.undoes = nil
		s.send(message.Intent{App: web, Generation: 3, Remove: true})
		s.expect(3, message.Removed)
		equal(t, "whether a removal does", slices.Contains(s.outside.undoes, true), false)
	}
}

func TestARemovalWaitsForAMachineThatReachesKubernetes(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig){
		"[2 false]": func(s *rig) { s.machines[3].Host.Start() },
		"[]": func(s *rig) {
			s.ask(message.Request{ID: 1, Action: message.Retire, Machine: 1})
			s.ask(message.Request{ID: 2, Action: message.Retire, Machine: 3})
		},
	} {
		s := newSite(t, 3, 4)
		s.install(manifests(1, "a"))
		s.machines[1].powerOff()
		s.machines[3].powerOff()
		s.send(message.Intent{App: web, Generation: 2, Remove: true})
		s.Run(time.Hour)
		equal(t, "the state", s.status().State, message.RollingOut)
		contains(t, s.status().Note, "bring machine 1 back")
		end(s)
		s.expect(2, message.Removed)
		equal(t, "the withdrawals and the note", fmt.Sprint(slices.Compact(s.outside.withdrawals), s.status().Note), name)
	}
}

func TestAChangeOfRuntimeAndMachineTakesItDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 3})
	s.ask(message.Request{ID: 2, Action: message.Drain, Machine: 1})
	s.install(intent(2, "b"))
	s.Run(time.Minute)
	equal(t, "the withdrawals", fmt.Sprint(s.outside.withdrawals), "[2 false]")
}

func TestAChangeOfRuntimeTakesItDownOnceItHasWorked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.deploy(intent(2, "b", "APP=crash"))
	s.expect(2, message.Failed)
	s.install(intent(3, "c"))
	s.Run(time.Minute)
	equal(t, "the withdrawals", fmt.Sprint(slices.Compact(s.outside.withdrawals)), "[3 false]")
}

func TestTheMachineThatCarriesOutARemovalHasItsHooksImages(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		s := newSite(t, 1, 4)
		s.install(manifests(1, "a"))
		if away {
			s.machines[1].powerOff()
		}
		s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
		s.expect(2, message.Removed)
		equal(t, fmt.Sprint("the releases at the first withdrawal, with its machine away: ", away), s.outside.held[0], 1)
		s.Run(time.Hour)
		equal(t, "the releases that are left", len(s.machines[3].whole)+len(s.leader().whole), 0)
	}
}

func TestARemovalGoesOnWithoutAReleaseThatCannotBeFetched(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.machines[1].powerOff()
	s.machines[3].full = true
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
}

func TestTheDeadlineStandsStillWhileAnInstanceCannotBeChecked(t *testing.T) {
	t.Parallel()
	for _, recovers := range []bool{true, false} {
		s := newSite(t, 1, 2)
		s.install(manifests(1, "a"))
		next := manifests(2, "b", "APP=sick")
		next.Spec.Rollout.Deadline = spec.Duration(10 * time.Minute)
		s.deploy(next)
		s.Run(8 * time.Minute)
		m, id := s.machines[1], s.instances(web)[0].ID
		m.events(agent.Event{ID: id, Problem: "the API is down", Refused: true})
		s.Run(time.Hour)
		equal(t, "the state in the outage", s.status().State, message.RollingOut)
		contains(t, s.status().Note, "the API is down")
		m.events(agent.Event{ID: id, Problem: "a pod is not ready"})
		s.Run(time.Minute)
		equal(t, "the state a minute after it", s.status().State, message.RollingOut)
		if recovers {
			m.events(agent.Event{ID: id, Healthy: true})
		}
		s.Run(4 * time.Minute)
		equal(t, "the state past the deadline", s.status().State, map[bool]message.State{true: message.Running, false: message.Failed}[recovers])
	}
}

func TestAServerThatHangsOverTheDeadlineFailsNoRelease(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(manifests(1, "a"))
	next := manifests(2, "b", "APP=sick")
	next.Spec.Rollout.Deadline = spec.Duration(10 * time.Minute)
	s.outside.played = true
	s.deploy(next)
	s.Run(12 * time.Minute)
	m, id := s.machines[1], s.instances(web)[0].ID
	for _, c := range []struct {
		when  string
		check agent.Event
		want  message.State
	}{
		{"after a check that began before the deadline", agent.Event{Took: 6 * time.Minute}, message.RollingOut},
		{"after one that hung from five minutes before it", agent.Event{Took: 9 * time.Minute, Refused: true}, message.RollingOut},
		{"as the server returns", agent.Event{}, message.RollingOut},
		{"two minutes later", agent.Event{}, message.RollingOut},
		{"four minutes later", agent.Event{}, message.RollingOut},
		{"six minutes later", agent.Event{}, message.Failed},
	} {
		c.check.ID, c.check.Problem = id, "a pod is not ready"
		m.events(c.check)
		s.Run(2 * time.Minute)
		equal(t, "the state "+c.when, s.status().State, c.want)
	}
}

func TestAMachineThatCanAskNobodyAppliesNothingAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(manifests(1, "a"))
	s.controllers[0].PowerOff()
	s.controllers[1].PowerOff()
	s.controllers[2].PowerOff()
	s.Run(time.Minute)
	s.machines[1].exit(s.instances(web)[0].ID, 0, "a workload is gone")
	s.Run(time.Hour)
	equal(t, "the instances", len(s.instances(web)), 0)
	s.startAll()
	s.await("its start", func() bool { return s.running() == "a" })
}

func TestAPurgeSaysWhatItMayHaveLeftOutside(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	remove := func(generation uint64, purge bool, want string) {
		s.send(message.Intent{App: web, Generation: generation, Remove: true, Purge: purge})
		s.expect(generation, message.Removed)
		equal(t, fmt.Sprint("the note of generation ", generation), s.status().Note, want)
	}
	s.install(manifests(1, "a"))
	remove(2, false, "")
	s.outside.left = "a claim"
	remove(3, true, "a claim")
	s.install(intent(4, "b"))
	remove(5, true, "")
}
