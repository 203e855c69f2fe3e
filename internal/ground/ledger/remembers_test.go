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
