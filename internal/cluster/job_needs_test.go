package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func ofDB(in message.Intent) message.Intent {
	in.App, in.Spec.Replicas = "db", 1
	return in
}

func needingDB(t *testing.T, schedule spec.Schedule, settings ...string) *rig {
	s := newSite(t, 1, 3)
	s.deploy(ofDB(intent(1, "db")))
	user := job(1, schedule, settings...)
	user.Spec.Needs = map[string]uint64{"db": 1}
	s.deploy(user)
	return s
}

func TestARunningJobIsToldThatAnAppHasGone(t *testing.T) {
	t.Parallel()
	for _, schedule := range []spec.Schedule{"", "*/10 * * * *"} {
		s := needingDB(t, schedule, "HOOK=slow")
		var runner *fakeRuntime
		s.await("a run", func() bool {
			for _, m := range s.machines {
				for _, p := range m.programs {
					if p.Hook && p.App == web {
						runner = m
					}
				}
			}
			return runner != nil
		})
		contains(t, runner.services["db"], ":8000")
		s.send(ofDB(purge(2)))
		s.Run(2 * time.Minute)
		equal(t, "the addresses", runner.services["db"], "")
	}
}

func TestAScheduledJobWaitsForAnAppThatWasRemovedAndSaysSo(t *testing.T) {
	t.Parallel()
	s := needingDB(t, "*/10 * * * *")
	s.await("a run", func() bool { return len(s.runs) == 1 })
	s.send(ofDB(purge(2)))
	s.Run(time.Hour)
	equal(t, "the runs", len(s.runs), 1)
	contains(t, s.status().Note, "needs db")
	equal(t, "whether it is stuck", s.status().Stuck, true)

	s.deploy(ofDB(intent(3, "db")))
	s.await("a run", func() bool { return len(s.runs) == 2 && !s.status().Stuck })
}

func TestAScheduledJobWithNoMachineSaysSo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(job(1, "*/10 * * * *"))
	for machine := range 2 {
		s.ask(message.Request{ID: uint64(machine + 1), Action: message.Drain, Machine: machine})
	}
	s.await("a note", func() bool { return s.status().Stuck })
	contains(t, s.status().Note, "no machine")
	s.ask(message.Request{ID: 3, Action: message.Enlist, Machine: 0})
	s.await("its end", func() bool { return !s.status().Stuck && s.status().Note == "" })
}

func TestAJobKeepsItsOneRunWhileWhatItWaitedForIsInstalledAnew(t *testing.T) {
	t.Parallel()
	s, user := needingADatabase(t)
	s.cutPowerOf(s.instances("db"))
	s.deploy(user(job(2, "")))
	s.Run(10 * time.Minute)
	s.send(ofDB(purge(2)))
	s.Run(10 * time.Minute)
	equal(t, "the runs", len(s.hooks), 0)
	contains(t, s.status().Note, "it needs db, which is not on this cluster")
	s.deploy(service(3))
	s.expect(2, message.Running)
	contains(t, s.hooks[0].Env["LODESTAR_SERVICE_DB"], ":800")
}

func TestAScheduledJobSaysThatItWaitsForAnAppThatIsDown(t *testing.T) {
	t.Parallel()
	s := needingDB(t, "*/10 * * * *")
	s.await("a run", func() bool { return len(s.runs) == 1 })
	s.deploy(holding(ofDB(intent(2, "db2", "APP=sick"))))
	s.Run(time.Hour)
	contains(t, s.status().Note, "its runs wait for db")
	equal(t, "whether it raises an alert of its own", s.status().Stuck, false)
	s.deploy(ofDB(intent(3, "db")))
	s.await("the note's end", func() bool { return s.status().Note == "" })
}
