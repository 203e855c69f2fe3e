package cluster

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestABlockedRevertIsReportedWithTheEndOfItsReason(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=spoil"))
	s.Run(time.Hour)
	s.expect(2, message.Failed)
	contains(t, s.status().Note, "the revert is blocked on machine")
	contains(t, s.status().Note, "it has a newer schema; the generation failed first: the instance on machine")
	contains(t, s.outcomes[2].Note, "it has a newer schema")
}

func TestACrashLoopIsReportedWithItsCauseAndLastLine(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	host, id := s.host(1), s.instances(web)[1].ID
	host.data[web+" is spoilt"] = true
	host.exit(id, 0, "signal: killed")
	s.Run(3 * time.Minute)
	equal(t, "state and healthy", fmt.Sprint(s.status().State, s.status().Healthy), fmt.Sprint(message.Running, 2))
	contains(t, s.status().Note, "machine 1: exited 3 times: cannot open the data")
	contains(t, s.status().Note, "it has a newer schema; its last line: last words")
	delete(host.data, web+" is spoilt")
	s.Run(10 * time.Minute)
	equal(t, "healthy and note, once it is mended", fmt.Sprint(s.status().Healthy, s.status().Note), "3")
}

func TestAnUpgradeStalledByFullDisksIsReportedWithItsOldInstances(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.machines[1].full, s.machines[2].full = true, true
	next := intent(2, "b")
	next.Spec.Hooks.BeforeRollout = nil
	s.deploy(next)
	s.Run(70 * time.Second)
	s.expectRunning("a a b")
	equal(t, "stuck, healthy and old", fmt.Sprint(s.status().Stuck, s.status().Healthy, s.status().Old), "true 1 2")
	contains(t, s.status().Note, "machine 1 cannot take the release: "+syscall.ENOSPC.Error())
	s.machines[1].full, s.machines[2].full = false, false
	s.expect(2, message.Running)
	equal(t, "stuck, healthy and old, with room", fmt.Sprint(s.status().Stuck, s.status().Healthy, s.status().Old), "false 3 0")
}

func TestAReportSaysThatARestartIsUnderWay(t *testing.T) {
	t.Parallel()
	s, slow := newSite(t, 1, 3), intent(1, "a")
	slow.Spec.Rollout.MinHealthy *= 12
	s.install(slow)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
	s.await("a report of the restart", func() bool { return s.status().Restarting })
	s.await("its answer", func() bool { return s.answers[1].ID != 0 })
	equal(t, "restarting", s.status().Restarting, false)
}

func TestAReportNamesTheStandbysAndCountsTheMachinesInService(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 4, 1)
	s.install(intent(1, "a"))
	s.ask(message.Request{ID: 1, Action: message.Drain, Machine: 0})
	equal(t, "controller 3 stands by", s.report.Standbys.Has(3), true)
	equal(t, "machines with no GPU", s.report.Equipment.Lacking(map[string]string{"gpu": "yes"}), 3)
}
