package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// Such a ground notes no alerts.
func TestOnAnUnraisedGroundASilenceOutlastsTheNextPlans(t *testing.T) {
	s := newTrioAt(t, 3, level.First)
	s.save(lt.Deploy(1, "a"))
	g := s.leader().ground
	report := func(index uint64) {
		body := message.Report{Epoch: 1, Index: index, Time: g.config.Node.Now().Unix(), Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}}
		g.propose(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: body}}, func(uint64, error) {})
	}
	expect := func(when string, after time.Duration, overdue bool) {
		t.Helper()
		s.Run(after)
		for index, m := range s.members {
			if rows, err := m.ground.view.For(lt.Admin).Status(api.Query{App: lt.App}); err != nil || rows[0].Observed.Overdue != overdue {
				t.Fatalf("%s, replica %d shows %+v: %v", when, index, rows[0].Observed, err)
			}
		}
	}
	report(1)
	expect("after five hours", 5*time.Hour, true)
	for _, end := range []string{"+200000", "+300000"} {
		var plan string
		for _, link := range []string{"1 2", "2 1"} {
			plan += "a contact +100000 " + end + " " + link + " 1000\na range +100000 " + end + " " + link + " 1\n"
		}
		g.ApplyPlan(lt.Admin, api.NewPlan{Name: "plan", File: []byte(plan), Epoch: g.config.Node.Now()}, func(_ api.Amendment, err error) {
			if err != nil {
				t.Error(err)
			}
		})
		expect("under a plan without the missed windows", time.Minute, true)
	}
	report(2)
	expect("after a newer report", 3*time.Hour, false)
}
