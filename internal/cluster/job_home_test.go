package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

var schedules = []spec.Schedule{"0 * * * *", ""}

func statefulJob(generation uint64, schedule spec.Schedule) message.Intent {
	next := job(generation, schedule)
	next.Spec.Stateful = true
	return next
}

// workOf deploys a job, and gives the machine of its last run.
func (s *rig) workOf(next message.Intent) int {
	s.t.Helper()
	s.install(next)
	if s.Run(2 * time.Hour); next.Spec.Schedule == "" {
		return s.hooks[len(s.hooks)-1].machine
	}
	return s.leader().keeper.App(web).Run.Claim.Machine
}

func TestAJobThatBecomesStatefulAgainKeepsItsLatestData(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(*rig, spec.Schedule){
		"a stateful job":      func(s *rig, schedule spec.Schedule) { s.workOf(statefulJob(1, schedule)) },
		"a job that was not":  func(s *rig, schedule spec.Schedule) { s.workOf(job(1, schedule)) },
		"one replica":         func(s *rig, _ spec.Schedule) { s.install(stateful(1, 1)) },
		"a home for each one": func(s *rig, _ spec.Schedule) { s.install(stateful(1, 3)) },
	} {
		for _, schedule := range schedules {
			for _, lostLog := range []bool{false, true} {
				t.Run(fmt.Sprint(name, schedule, lostLog), func(t *testing.T) {
					s := newSite(t, 1, 3)
					first(s, schedule)
					s.assign(message.Drain, 0)
					moved := s.workOf(job(2, schedule))
					equal(t, "it has moved", moved != 0, true)
					if s.assign(message.Enlist, 0); lostLog {
						s.wipeControllers()
					}
					equal(t, "its machine", s.workOf(statefulJob(3, schedule)), moved)
					equal(t, "set aside there", len(s.machines[moved].aside), 0)
				})
			}
		}
	}
}

func TestAJobsHomeFollowsItThoughTheNextGenerationWaitsForItsRun(t *testing.T) {
	t.Parallel()
	for _, schedule := range schedules {
		s := newSite(t, 1, 3)
		s.workOf(statefulJob(1, schedule))
		s.Run(10 * time.Minute)
		s.assign(message.Drain, 0)
		s.deploy(job(2, schedule, "HOOK=slow"))
		moved := s.busyMachine().index
		s.assign(message.Enlist, 0)
		s.send(message.Intent{App: web, Generation: 3, Remove: true})
		s.expect(3, message.Removed)
		equal(t, "it has moved", moved != 0, true)
		equal(t, "its machine", s.workOf(statefulJob(4, schedule)), moved)
	}
}

func TestAJobThatOnlyFailedElsewhereKeepsItsHome(t *testing.T) {
	t.Parallel()
	for _, schedule := range schedules {
		s := newSite(t, 1, 3)
		home := s.workOf(statefulJob(1, schedule))
		s.assign(message.Drain, home)
		s.deploy(job(2, schedule, "HOOK=fail"))
		s.Run(2 * time.Hour)
		s.assign(message.Enlist, home)
		equal(t, "its machine", s.workOf(statefulJob(3, schedule)), home)
	}
}

func TestAServiceThatBecomesAStatefulJobStaysWhereItRuns(t *testing.T) {
	t.Parallel()
	for _, schedule := range schedules {
		s := newSite(t, 1, 3)
		s.install(stateless(1, 1))
		s.moveOff(0)
		moved := s.host(0).index
		equal(t, "its machine", s.workOf(statefulJob(2, schedule)), moved)
	}
}

func TestAJobsOneRunCountsAfterThoseOfTheScheduleThatItReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.machines[1].powerOff()
	s.workOf(job(1, "*/10 * * * *"))
	s.deploy(onMachines(job(2, ""), "true"))
	s.Run(time.Hour)
	s.machines[1].Host.Start()
	s.expect(2, message.Running)
	equal(t, "its machine", s.workOf(statefulJob(3, "")), 1)
}

func TestABackupKeepsOffItsDatabasesMachineThoughThatIsTheEmptiest(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	db := service(1)
	db.Spec.Replicas, db.Spec.Stateful = 1, true
	s.deploy(db)
	for _, name := range []string{"x", "y"} {
		other := onMachines(service(1), "true")
		other.App = name
		s.deploy(other)
	}
	backup := statefulJob(1, everyTenMinutes)
	backup.Spec.Needs = map[string]uint64{"db": 1}
	s.install(backup)
	equal(t, "their homes", fmt.Sprint(s.where("db"), s.leader().apps[web].Record.Homes), "[0][1]")
}
