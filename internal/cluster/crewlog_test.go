package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestTheCrewsLogIsBoundedAndCountsWhatItDrops(t *testing.T) {
	var log crewLog
	for id := range uint64(message.MostCrewActions + 9) {
		action := message.CrewAction{ID: id + 1, Action: "hold", Detail: fmt.Sprint(id)}
		log = log.with(action).with(action)
	}
	equal(t, "its length", len(log.Actions), message.MostCrewActions)
	contains(t, log.Actions[0].Detail, "10, which")
	equal(t, "what follows a confirmation", len(log.after(message.MostCrewActions+7).Actions), 2)
	equal(t, "what follows a stale one", len(log.after(1).Actions), message.MostCrewActions)
}

func TestAReportNamesEachMachinesDataAndADeadRetiredOne(t *testing.T) {
	s := newSite(t, 1, 4)
	s.install(stateful(1, 1))
	equal(t, "the data on machine 0", fmt.Sprint(s.report.DataOn(0)), "[web]")
	s.machines[0].powerOff()
	contains(t, s.ask(message.Request{ID: 1, Action: message.Retire, Machine: 0}).Note, "start a replica empty: web")
	s.Run(time.Hour)
	equal(t, "the dead, and the data", fmt.Sprint(s.report.RetiredDown.Members(), s.report.DataOn(0), s.report.DataOn(1)), "[0] [] [web]")
}
