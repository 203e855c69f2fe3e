package ground

import (
	"slices"
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
)

func TestALostReleaseIsSentForARollbackToTheLastGoodOne(t *testing.T) {
	for _, staged := range []bool{false, true} {
		d, good := lt.New(), lt.Release(1)
		d.Submit(lt.Deploy(1, "a"))
		d.Report("a", 1, message.Running, 1)
		back := lt.Act(api.Rollback, "a")
		back.LastGood = true
		d.Submit(back)
		if staged {
			next := lt.Deploy(2, "a")
			next.NotBefore = d.Now.AddDate(0, 0, 7)
			d.Submit(next)
		}
		status := message.AppStatus{App: lt.App, Generation: 2, State: message.RollingOut, Release: good.Short()}
		d.Hear("a", message.Report{Apps: []message.AppStatus{status}, Damage: []message.Damage{{Release: good}}})
		demand := (&demands{ledger: d.Ledger}).of(d.Pair("a", lt.App))
		if !slices.ContainsFunc(demand.Intents, func(i planner.Intent) bool { return i.Release == good && i.Needed && i.Open }) {
			t.Errorf("with a deploy staged behind it (%v): got %+v", staged, demand)
		}
	}
}
