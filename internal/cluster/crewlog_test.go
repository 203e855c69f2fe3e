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

func TestACommandThatIsRepeatedAfterOthersAndAnElectionActsOnce(t *testing.T) {
	t.Parallel()
	for name, repeated := range map[string]func(Crew, func(error)){
		"hold":  func(c Crew, done func(error)) { c.Hold(web, "docking", done) },
		"drain": func(c Crew, done func(error)) { c.Assign(1, message.Drain, done) },
	} {
		s := installed(t, 3)
		give := func(id uint64, command func(Crew, func(error))) {
			equal(t, "the answer", s.crew(func(c *Controller, done func(error)) { command(CrewOf(c, id), done) }), nil)
		}
		give(7, repeated)
		give(0, func(c Crew, done func(error)) { c.Hold(web, "", done) })
		give(0, func(c Crew, done func(error)) { c.Assign(1, message.Enlist, done) })
		for _, confirmed := range []bool{false, true} {
			if confirmed {
				s.tell(message.KindReceipt, message.Receipt{Crew: s.leader().controls.Crew()[2].ID})
			}
			s.leader().Kill()
			s.Run(time.Minute)
			give(7, repeated)
			controls := s.leader().controls
			equal(t, name+": whether it stands again", controls.holds(web) || controls.excused(1), false)
			equal(t, name+": the actions", len(controls.Crew()), map[bool]int{false: 3}[confirmed])
			for _, c := range s.controllers {
				if c.Process() == nil {
					c.Start()
				}
			}
			s.Run(time.Minute)
		}
	}
}
