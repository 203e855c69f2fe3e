package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestAFewUrgentRowsWaitForNoSnapshot(t *testing.T) {
	s := newTrio(t, 3)
	names, g := s.widen(usualWide+1), s.leader().ground
	s.save(lt.Deploy(1, names...))
	urgent := lt.Deploy(2, names[0])
	urgent.Priority = new(api.Urgent)
	s.save(urgent)
	urgent.App = "alone"
	s.save(urgent)
	s.Run(time.Minute)
	g.readers.taking = true // as while one decodes a release to all
	var answered [8]bool
	status := func(at int, query api.Query) {
		g.Status(lt.Admin, query, func(rows []api.Status, _ error) { answered[at] = len(rows) > 0 })
	}
	history := func(at int, page api.Page) {
		ReadHistory(g, lt.Admin, lt.App, page, func(found []api.Generation, _ error) { answered[at] = len(found) > 0 })
	}
	status(0, api.Query{App: lt.App, Targets: lt.On(names[:2]...)})
	status(1, api.Query{App: "alone"})
	history(2, api.Page{Limit: 1})
	status(3, api.Query{App: lt.App})
	status(4, api.Query{App: lt.App, Targets: lt.On(names...)})
	status(5, api.Query{App: lt.App, Targets: lt.On(names[1])})
	history(6, api.Page{Limit: 1, From: 1})
	history(7, api.Page{Limit: 2})
	if s.Run(time.Second); answered != [8]bool{true, false, true} {
		t.Errorf("the loop answered %v", answered)
	}
	s.Run(time.Second)
	crowd := 0
	for range 3 * mostAnsweredOnLoop {
		g.Status(lt.Admin, api.Query{App: lt.App, Targets: lt.On(names[0])}, func([]api.Status, error) { crowd++ })
	}
	if s.Run(time.Second); crowd != mostAnsweredOnLoop {
		t.Errorf("the loop answered %d of a crowd", crowd)
	}
	g.readers.taking = false
	g.readers.take.Within(0)
	if s.Run(time.Second); answered != [8]bool{true, true, true, true, true, true, true, true} {
		t.Errorf("in the end, %v were answered", answered)
	}
}
