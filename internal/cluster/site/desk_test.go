package site

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/cluster/known"
	"lodestar/internal/protocol/message"
)

func TestTheGroundsWordsOnAMachineGiveOneResultInAnyOrder(t *testing.T) {
	actions := []message.Action{message.Drain, message.Retire, message.Enlist}
	result := func(sent [3]message.Action, arrival [3]int) message.Action {
		duties := map[int]known.Duty{}
		for _, at := range arrival {
			command := Command{Recorded: true, Duty: &known.Duty{Action: sent[at], Request: uint64(at + 1)}}
			command.Amend(nil, duties)
			equal(t, "a repeat changes it", command.Amend(nil, duties), false)
		}
		return duties[0].Action
	}
	for n := range 27 {
		sent := [3]message.Action{actions[n%3], actions[n/3%3], actions[n/9]}
		for _, arrival := range [][3]int{{0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			equal(t, fmt.Sprint(sent, " arriving as ", arrival), result(sent, arrival), result(sent, [3]int{0, 1, 2}))
		}
	}
}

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

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func contains(t *testing.T, text, part string) {
	t.Helper()
	if !strings.Contains(text, part) {
		t.Fatalf("%q does not say %q", text, part)
	}
}
