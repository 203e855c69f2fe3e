package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARollbackDoesNotMeetANeedForWhatItUndid(t *testing.T) {
	db := func(generation uint64, settings ...string) message.Intent {
		next := intent(generation, "db", settings...)
		next.App = "db"
		return next
	}
	named := db(3)
	named.Rollback, named.Origin = true, 1
	for _, back := range []message.Intent{named, {App: "db", Generation: 3, Rollback: true, LastGood: true}} {
		s, user := newSite(t, 1, 4), intent(1, "a")
		user.Spec.Needs = map[string]uint64{"db": 2}
		for _, next := range []message.Intent{db(1), db(2, "APP=crash"), user, back} {
			s.deploy(next)
			s.Run(10 * time.Minute)
		}
		equal(t, "what db has proven", s.leader().apps["db"].Record.Proven, 3)
		s.expectWaiting(1, message.ForNeed)
		s.deploy(db(4))
		s.expect(1, message.Running)
	}
}

func service(generation uint64, settings ...string) message.Intent {
	db := intent(generation, "db", settings...)
	db.App, db.Spec.Hooks.BeforeRollout, db.Spec.Rollout.OnFailure = "db", nil, spec.Hold
	return db
}

// needingASickService has an app that needs one which was healthy, and is not now.
func needingASickService(t *testing.T) (s *site, user message.Intent, heal func()) {
	s, user = newSite(t, 1, 1), intent(1, "a")
	user.Spec.Needs = map[string]uint64{"db": 1}
	s.deploy(service(1))
	s.Run(time.Minute)
	m, id := s.machines[0], s.instances("db")[0].ID
	m.events(agent.Event{ID: id, Problem: "it is starting", Port: 5432})
	return s, user, func() { m.events(agent.Event{ID: id, Healthy: true, Port: 5432}) }
}

func TestAStartWaitsForTheAddressOfWhatItNeeds(t *testing.T) {
	for _, hook := range []bool{false, true} {
		s, user, heal := needingASickService(t)
		if !hook {
			user.Spec.Hooks.BeforeRollout = nil
		}
		s.deploy(user)
		s.Run(time.Minute)
		equal(t, "the programs while it has none", len(s.machines[0].programs), 1)
		heal()
		s.await("a start", func() bool { return len(s.machines[0].programs) == 2 })
		for _, p := range s.machines[0].programs {
			if p.App == web {
				contains(t, p.Env["LODESTAR_SERVICE_DB"], ":5432")
			}
		}
		s.expect(1, message.Running)
	}
}

func TestAStartWaitsNoLongerThanWhatItNeedsMayTake(t *testing.T) {
	s, user, _ := needingASickService(t)
	s.deploy(service(2, "APP=sick"))
	s.deploy(user)
	s.Run(time.Hour)
	s.expect(1, message.Running)
}

func TestANewLeaderPublishesNoAddressesBeforeItHasHeardTheMachines(t *testing.T) {
	s, db, user := newSite(t, 1, 3), service(1), intent(1, "a")
	db.Spec.Replicas, user.Spec.Replicas, user.Spec.Discover = 3, 3, []string{"db"}
	s.deploy(db)
	s.install(user)
	s.Run(time.Minute)
	lists := func() string {
		return fmt.Sprint(s.machines[0].services, s.machines[1].services, s.machines[2].services)
	}
	whole := lists()
	for range 3 {
		old := s.leader()
		old.Kill()
		old.Start()
		for range 20_000 {
			if s.Run(time.Millisecond); lists() != whole {
				t.Fatalf("the lists went from %s to %s", whole, lists())
			}
		}
	}
}

func TestAnUpgradeStopsNothingWhileItWouldWaitForWhatItNeeds(t *testing.T) {
	s, user, heal := needingASickService(t)
	heal()
	user.Spec.Hooks.BeforeRollout = nil
	s.install(user)
	s.machines[0].events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it is busy"})
	user.Generation, user.Release = 2, releaseOf("b")
	s.deploy(user)
	s.Run(time.Minute)
	s.expectRunning("a")
	contains(t, s.leader().status(s.leader().apps[web]).Note, "waits for db")
	heal()
	s.expect(2, message.Running)
}

func TestAHookWaitsForWhatItNeedsAlsoOnceItIsClaimed(t *testing.T) {
	s, user, heal := needingASickService(t)
	heal()
	s.deploy(user)
	for s.leader().apps[web] == nil || s.leader().apps[web].Record.Hook == nil {
		s.Run(time.Millisecond)
	}
	s.machines[0].events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it is busy"})
	s.Run(time.Minute)
	equal(t, "the programs while it has no address", len(s.machines[0].programs), 1)
	equal(t, "the phase", s.leader().apps[web].Record.Phase, app.Hooking)
	heal()
	s.expect(1, message.Running)
}

func TestAServiceThatIsHealthyOnlyForMomentsDoesNotProlongTheWait(t *testing.T) {
	s, user, heal := needingASickService(t)
	user.Spec.Hooks.BeforeRollout = nil
	s.deploy(user)
	s.Run(time.Minute)
	m, began := s.machines[0], s.leader().apps["db"].awaited
	heal()
	s.await("its health", func() bool { return s.leader().serves(s.leader().apps["db"]) })
	m.events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it has gone again"})
	s.Run(time.Minute)
	equal(t, "whether the wait counts from its beginning", began != 0 && s.leader().apps["db"].awaited == began, true)
}
