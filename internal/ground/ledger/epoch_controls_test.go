package ledger_test

import (
	"testing"

	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAnEpochRepeatsTheCrewsControls(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	report := message.Report{Hold: "docking", Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Hold: "in use"}}}
	report.Controls = message.Change{Epoch: 1, Revision: 4}
	report.Drained.Add(1)
	report.Retired.Add(2)
	d.Hear("a", report)
	d.Do(epochRequest(d, 100, 1))
	epoch := d.Epoch(d.Site("a"), d.Site("a").Offers[0])
	equal(t, "holds", epoch.Holds, map[string]string{"": "docking", lt.App: "in use"})
	equal(t, "their last change", epoch.Controls, report.Controls)
	equal(t, "drained and retired", [][]int{epoch.Drained.Members(), epoch.Retired.Members()}, [][]int{{1}, {2}})
}
