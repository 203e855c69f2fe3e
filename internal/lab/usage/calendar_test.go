package usage_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

func TestTheCalendarsRulesFindWhatIsPlantedForThem(t *testing.T) {
	freeze := func(l *usage.Log) {
		give(l, usage.Command{At: hour, Verb: usage.Freeze, Staged: hour / 2, For: 5 * hour}).Freeze = 1
	}
	shown := func(l *usage.Log) {
		freeze(l)
		l.Looks[cluster][0].Report.Calendar.Freezes = []message.Freeze{{ID: 1}}
	}
	// The second deploy is cancelled, which goes back to a first that broke the freeze.
	cancelled := func(l *usage.Log) {
		shown(l)
		l.Given[0].BreakFreeze, l.Given[1].Verb, l.Given[1].Targets[0].Restores = true, usage.Cancel, 1
	}
	for i, test := range []struct {
		finding string
		plant   func(l *usage.Log)
	}{
		{"", freeze},
		{"generation 2 began during freeze 1", shown},
		{"generation 2 began during freeze 1", func(l *usage.Log) { freeze(l); l.Given[1], l.Given[2] = l.Given[2], l.Given[1] }},
		{"", func(l *usage.Log) { shown(l); l.Given[1].BreakFreeze = true }},
		{"", func(l *usage.Log) { shown(l); give(l, usage.Command{At: 2 * hour, Verb: usage.Lift, Lifts: 1}) }},
		{"generation 2 began outside its window", func(l *usage.Log) { l.Given[1].Settings.Window = true }},
		{"", func(l *usage.Log) { l.Given[0].Settings.Window = true }},
		{"generation 2 began during freeze 1", cancelled},
		{"restarted it during a freeze", func(l *usage.Log) {
			freeze(l)
			give(l, usage.Command{At: 3 * hour, Verb: usage.Restart}).Request = 1
			l.Ground.Requests = map[uint64]api.Request{1: {Clusters: []api.Answer{{Name: cluster, Time: new(scenario.Epoch.Add(4 * hour))}}}}
		}},
	} {
		log := soundLog(false)
		test.plant(log)
		if found := usage.Check(log); (len(found) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(found), test.finding) {
			t.Errorf("plant %d gives %v, not %q", i, found, test.finding)
		}
	}
}
