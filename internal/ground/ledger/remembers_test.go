package ledger_test

import (
	"testing"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestANewEpochLosesNoOutcomeThatTheKeepersRemember(t *testing.T) {
	t.Parallel()
	for _, remembers := range []bool{true, false} {
		d := lt.New()
		for version := 1; version <= 3; version++ {
			d.Submit(lt.Deploy(version, "a"))
		}
		d.Report("a", 1, message.Running, 1)
		d.Hear("a", message.Report{
			Epoch: d.Site("a").Report.Epoch + 1, Remembers: remembers, Apps: []message.AppStatus{{App: lt.App, Generation: 3, State: message.Running}},
		})
		equal(t, "whether generation 2's outcome is lost", step(d, "a", 2).Lost, !remembers)
	}
}

func TestAfterAnyLossAGenerationThatWasPassedOverMayHaveRun(t *testing.T) {
	t.Parallel()
	at := func(generation uint64, outcomes ...message.Outcome) []message.AppStatus {
		return []message.AppStatus{{App: lt.App, Generation: generation, State: message.Running, Outcomes: outcomes}}
	}
	for name, test := range map[string]struct {
		first message.Report
		lost  bool
	}{
		"none":                              {message.Report{Epoch: 1, Apps: at(2)}, false},
		"a new epoch that forgot nothing":   {message.Report{Epoch: 2, Remembers: true, Apps: at(2)}, false},
		"an override that has yet to ask":   {message.Report{Epoch: 2, Apps: at(2)}, true},
		"an image that has yet to find out": {message.Report{Epoch: 1, Apps: at(1)}, true},
	} {
		d := lt.New()
		for version := 1; version <= 4; version++ {
			d.Submit(lt.Deploy(version, "a"))
		}
		d.Hear("a", message.Report{Epoch: 1, Apps: at(2)})
		d.Hear("a", test.first)
		test.first.Apps = at(4, message.Outcome{Generation: 3, State: message.Superseded})
		d.Hear("a", test.first)
		equal(t, "whether generation 3's outcome is lost, after "+name, step(d, "a", 3).Lost, test.lost)
	}
}
