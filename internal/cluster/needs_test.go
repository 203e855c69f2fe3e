package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARollbackDoesNotMeetANeedForWhatItUndid(t *testing.T) {
	t.Parallel()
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
		equal(t, "what it reports as good", s.statusOf("db").Good, 1)
		s.wipeControllers()
		s.deploy(user)
		s.expectWaiting(1, message.ForNeed)
		s.deploy(db(4))
		s.expect(1, message.Running)
	}
}

func TestANeedForARollbackIsStillMetAfterASecondReturnToTheSameDeploy(t *testing.T) {
	t.Parallel()
	s, user := newSite(t, 1, 3), intent(1, "a")
	for generation := range uint64(5) {
		next := service(generation+1, fmt.Sprint("VERSION=", generation%2))
		if generation == 2 || generation == 4 {
			next.Rollback, next.Origin = true, 1
		}
		s.deploy(next)
		s.Run(time.Minute)
	}
	user.Spec.Needs = map[string]uint64{"db": 3}
	s.install(user)
	user.Generation, user.Spec.Needs = 2, map[string]uint64{"db": 4}
	s.deploy(user)
	s.expectWaiting(2, message.ForNeed)
}

func service(generation uint64, settings ...string) message.Intent {
	db := intent(generation, "db", settings...)
	db.App, db.Spec.Hooks.BeforeRollout, db.Spec.Rollout.OnFailure = "db", nil, spec.Hold
	return db
}

// needingASickService has an app that needs one which was healthy, and is not now.
func needingASickService(t *testing.T) (s *rig, user message.Intent, heal func()) {
	s, user = newSite(t, 1, 1), intent(1, "a")
	user.Spec.Needs = map[string]uint64{"db": 1}
	s.deploy(service(1))
	s.Run(time.Minute)
	m, id := s.machines[0], s.instances("db")[0].ID
	m.events(agent.Event{ID: id, Problem: "it is starting", Port: 5432})
	return s, user, func() { m.events(agent.Event{ID: id, Healthy: true, Port: 5432}) }
}

func TestAStartWaitsForTheAddressOfWhatItNeeds(t *testing.T) {
	t.Parallel()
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

func TestAStartWaitsForHealthNoLongerThanWhatItNeedsMayTake(t *testing.T) {
	t.Parallel()
	s, user, _ := needingASickService(t)
	s.deploy(service(2, "APP=sick"))
	s.Run(10 * time.Second)
	s.machines[0].events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it is busy", Port: 5432})
	s.deploy(user)
	s.Run(4 * time.Minute)
	equal(t, "the programs before the deadline", len(s.machines[0].programs)+len(s.hooks), 1)
	s.Run(2 * time.Minute)
	equal(t, "the state", s.status().State, message.Running)
	equal(t, "the address", s.instances(web)[0].Env["LODESTAR_SERVICE_DB"], "m0:5432")
}

// needingADatabase has one on machine 0 alone, and an app elsewhere that needs it.
func needingADatabase(t *testing.T) (s *rig, user func(message.Intent) message.Intent) {
	s, db := newSite(t, 1, 4), service(1)
	db.Spec.Replicas, db.Spec.Stateful = 1, true
	user = func(next message.Intent) message.Intent {
		next.Spec.Needs = map[string]uint64{"db": 1}
		return onMachines(next, "true")
	}
	s.deploy(db)
	s.install(user(unhooked(stateless(1, 2))))
	return s, user
}

func TestNothingStartsWithoutTheAddressOfWhatItNeeds(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{"an upgrade": unhooked(stateless(2, 2)), "a hook": stateless(2, 2), "a job": job(2, ""), "a crash": {}} {
		t.Run(name, func(t *testing.T) {
			s, user := needingADatabase(t)
			s.cutPowerOf(s.instances("db"))
			before := len(s.starts) + len(s.hooks)
			if next.App == "" {
				s.crashInstance(s.instances(web)[0])
			} else {
				s.deploy(user(next))
			}
			s.Run(10 * time.Minute)
			contains(t, s.status().Note, "it waits for db, which it needs, and which runs nowhere")
			s.restartLeader()
			s.Run(time.Hour)
			equal(t, "the starts meanwhile", len(s.starts)+len(s.hooks), before)
			s.machines[0].Host.Start()
			s.Run(5 * time.Minute)
			equal(t, "the state, and the missing replicas", fmt.Sprint(s.status().State, s.status().Replicas-s.status().Healthy), "running 0")
			for _, p := range slices.Concat(s.starts[1:], s.hooks) {
				equal(t, "whether it had the address", p.App == "db" || p.Env["LODESTAR_SERVICE_DB"] == "m0:8000", true)
			}
		})
	}
}

func TestAHookThatWaitsForWhatItNeedsHoldsUpNoRemoval(t *testing.T) {
	t.Parallel()
	s, user := needingADatabase(t)
	s.deploy(user(stateless(2, 2)))
	for s.leader().apps[web].Record.Hook == nil {
		s.Run(time.Millisecond)
	}
	s.machines[0].data["db is spoilt"] = true
	s.crashInstance(s.instances("db")[0])
	s.Run(time.Minute)
	s.send(message.Intent{App: web, Generation: 3, Remove: true})
	s.expect(3, message.Removed)
	equal(t, "the hooks", len(s.hooks), 0)
}

func TestAppsThatNeedEachOtherInACircleStartAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	for generation := range uint64(2) {
		for at, name := range []string{"x", "y", "z"} {
			next := service(generation + 1)
			if next.App = name; generation > 0 {
				next.Spec.Needs = map[string]uint64{"yzx"[at : at+1]: 1}
			}
			s.deploy(next)
		}
		s.Run(time.Minute)
	}
	s.powerCut()
	s.startAll()
	s.Run(2 * time.Minute)
	equal(t, "the instances", len(s.instances("x"))+len(s.instances("y"))+len(s.instances("z")), 9)
}

func TestAnAddressOutlastsItsAgentsRestart(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){"alone": func(*rig) {}, "with the leader": func(s *rig) { s.leader().Kill() }} {
		t.Run(name, func(t *testing.T) {
			s, _ := needingADatabase(t)
			s.Run(time.Hour)
			home := s.machines[0]
			home.firstCheck = time.Second
			home.Kill()
			meanwhile(s)
			s.After(30*time.Second, home.Host.Start)
			dropped := func() bool { return s.machines[1].services["db"] != "m0:8000" }
			equal(t, "whether it was dropped", s.RunUntil(10*time.Minute, dropped), false)
			home.powerOff()
			equal(t, "whether it is once the machine is dead", s.RunUntil(3*time.Minute, dropped), true)
		})
	}
}

func TestADeadMachinesAddressGoesSoonIfAnotherServes(t *testing.T) {
	t.Parallel()
	s, user := newSite(t, 1, 3), intent(1, "a")
	user.Spec.Discover = []string{"db"}
	s.deploy(service(1))
	s.install(user)
	s.machines[0].Kill()
	s.Run(4 * time.Second)
	equal(t, "the list while its agent may be restarting", s.machines[1].services["db"], "m0:8000 m1:8001 m2:8002")
	s.Run(2 * time.Second)
	equal(t, "the list after that", s.machines[1].services["db"], "m1:8001 m2:8002")
}

func TestANewLeaderPublishesNoAddressesBeforeItHasHeardTheMachines(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	s, user, heal := needingASickService(t)
	user.Spec.Hooks.BeforeRollout = nil
	s.deploy(user)
	s.Run(time.Minute)
	m, began := s.machines[0], s.leader().apps["db"].Awaited
	heal()
	s.await("its health", func() bool { return s.leader().view(s.leader().apps["db"]).Serves() })
	m.events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it has gone again"})
	s.Run(time.Minute)
	equal(t, "whether the wait counts from its beginning", began != 0 && s.leader().apps["db"].Awaited == began, true)
}

func TestARevertThatWaitsForWhatItNeedsStillEndsItsGeneration(t *testing.T) {
	t.Parallel()
	s, user := needingADatabase(t)
	broken, fix := user(unhooked(sickly(2, 2))), unhooked(stateless(3, 2))
	broken.Required, fix.After = true, 2
	s.deploy(broken)
	s.Run(time.Minute)
	s.cutPowerOf(s.instances("db"))
	s.expect(2, message.Failed)
	contains(t, s.status().Note, "it waits for db")
	s.install(fix)
}

func TestARestartOrADrainThatWaitsForWhatItNeedsSaysSo(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]message.Request{
		"a restart": {ID: 1, Action: message.Restart, App: web},
		"a drain":   {ID: 1, Action: message.Drain, Machine: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s, user := needingADatabase(t)
			s.install(user(unhooked(stateless(2, 1))))
			s.cutPowerOf(s.instances("db"))
			s.tell(message.KindRequest, request)
			s.Run(2 * time.Minute)
			contains(t, s.status().Note, "it waits for db")
			s.machines[0].Host.Start()
			s.Run(5 * time.Minute)
			equal(t, "the answer and the note", fmt.Sprint(s.answers[1].ID, s.answers[1].Problem, s.status().Note), "1")
		})
	}
}

func TestAStartThatHasWaitedLongTakesTheFirstUnhealthyAddress(t *testing.T) {
	t.Parallel()
	s, user, _ := needingASickService(t)
	s.deploy(service(2, "APP=sick"))
	s.Run(10 * time.Second)
	s.deploy(unhooked(user))
	s.Run(8 * time.Minute)
	contains(t, s.status().Note, "runs nowhere")
	s.machines[0].events(agent.Event{ID: s.instances("db")[0].ID, Problem: "it is busy", Port: 5432})
	s.Run(time.Second)
	s.expectRunning("a")
}

func TestLastGoodReleasesThatNeedEachOtherStartBehindStuckUpgrades(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	for generation := range uint64(3) {
		for _, pair := range [][2]string{{"x", "y"}, {"y", "x"}} {
			next := unhooked(stateless(generation+1, 1))
			if next.App = pair[0]; generation == 1 {
				next.Spec.Needs = map[string]uint64{pair[1]: 1}
			} else if generation == 2 {
				next = onMachines(next, "none")
			}
			s.deploy(next)
		}
		s.Run(time.Minute)
	}
	s.powerCut()
	s.startAll()
	s.Run(time.Minute)
	equal(t, "the instances", len(s.instances("x"))+len(s.instances("y")), 2)
}

func TestAJobClosesNoCircleOfNeeds(t *testing.T) {
	t.Parallel()
	s, _ := needingADatabase(t)
	seed, db := job(1, ""), service(2)
	seed.App, seed.Spec.Needs = "seed", map[string]uint64{web: 1}
	db.Spec.Replicas, db.Spec.Stateful, db.Spec.Needs = 1, true, map[string]uint64{"seed": 1}
	s.deploy(seed)
	s.deploy(db)
	s.Run(5 * time.Minute)
	s.cutPowerOf(s.instances("db"))
	before := len(s.starts)
	s.crashInstance(s.instances(web)[0])
	s.Run(time.Hour)
	equal(t, "the starts without an address", len(s.starts), before)
}

func TestAMigrationWaitsForADatabaseThatNeedsAnEarlierOne(t *testing.T) {
	t.Parallel()
	s := needingDB(t, "")
	s.expect(1, message.Running)
	db, next := service(2), job(2, "")
	db.Spec.Replicas, db.Spec.Stateful, db.Spec.Needs = 1, true, map[string]uint64{web: 1}
	s.deploy(db)
	s.Run(5 * time.Minute)
	s.cutPowerOf(s.instances("db"))
	before := len(s.hooks)
	next.Spec.Needs = map[string]uint64{"db": 2}
	s.deploy(next)
	s.Run(time.Hour)
	equal(t, "the runs without an address", len(s.hooks), before)
	s.startAll()
	s.expect(2, message.Running)
}

func TestARollbackMeetsANeedForASkippedOneThatItRepeats(t *testing.T) {
	t.Parallel()
	s, user := newSite(t, 1, 3), intent(1, "a")
	// Generation 3 returned to 1 as well. It and 4 were superseded on their way.
	back := service(5, "VERSION=0")
	back.Rollback, back.Origin, back.Repeats = true, 1, []uint64{3}
	for _, next := range []message.Intent{service(1, "VERSION=0"), service(2, "VERSION=1"), back} {
		s.deploy(next)
		s.Run(time.Minute)
	}
	user.Spec.Needs = map[string]uint64{"db": 3}
	s.install(user)
	user.Generation, user.Spec.Needs = 2, map[string]uint64{"db": 4}
	s.deploy(user)
	s.expectWaiting(2, message.ForNeed)
}
