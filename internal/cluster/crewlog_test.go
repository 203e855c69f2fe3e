package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAReportNamesEachMachinesDataAndADeadRetiredOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(stateful(1, 1))
	equal(t, "the data on machine 0", fmt.Sprint(s.report.DataOn(0)), "[web]")
	s.machines[0].powerOff()
	contains(t, s.ask(message.Request{ID: 1, Action: message.Retire, Machine: 0}).Note, "start a replica empty: web")
	s.Run(time.Hour)
	equal(t, "the dead, and the data", fmt.Sprint(s.report.RetiredDown.Members(), s.report.DataOn(0), s.report.DataOn(1)), "[0] [] [web]")
}

func TestEachGenerationThatTheCrewRevertsIsInItsLog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	for generation := uint64(2); generation <= 3; generation++ {
		s.install(intent(generation, "b"))
		s.revert()
		s.revert() // as its command does after an election
		s.expect(generation, message.Failed)
	}
	equal(t, "the actions", len(s.leader().controls.Crew()), 2)
}
