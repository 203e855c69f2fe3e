package ground

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/level"
)

func TestARefusalByLabelNamesNoHiddenClusterAtAnyLevel(t *testing.T) {
	onlyB := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Clusters: []string{"b"}}}}
	main := api.Targets{Labels: map[string]string{"ring": "main"}}
	for _, at := range []level.Level{level.Previous, level.Top} {
		t.Run(fmt.Sprint(at), func(t *testing.T) {
			s := newTrioAt(t, 3, at)
			g := s.members[0].ground
			deploy := lt.Deploy(1, "a", "b", "c")
			deploy.Waves = &api.Waves{Manual: true, First: []api.Targets{lt.On("a")}}
			s.save(deploy)
			var told []string
			hear := func(err error) { told = append(told, fmt.Sprint(err)) }
			for range 2 { // a retry gets the stored answer
				g.Steer(onlyB, api.Steering{Verb: api.Pause, App: lt.App, Targets: main, RequestID: "pause"}, func(_ api.Saved, err error) { hear(err) })
				g.Steer(onlyB, api.Steering{Verb: api.NextWave, App: lt.App, RequestID: "promote"}, func(_ api.Saved, err error) { hear(err) })
				g.Ask(onlyB, api.OneOff{Action: "restart", App: lt.App, Targets: main, RequestID: "restart"}, func(_ api.Request, err error) { hear(err) })
				s.Run(time.Minute)
			}
			Read(g, onlyB, func(view status.View) (api.AuditPage, error) { return view.Audit("", "bo", api.Page{}) }, func(page api.AuditPage, _ error) {
				for _, entry := range page.Entries {
					told = append(told, entry.Refused)
				}
			})
			s.Run(time.Minute)
			if len(told) != 9 {
				t.Fatalf("six answers and three entries of the audit log were expected: %q", told)
			}
			for _, refusal := range told {
				if !strings.Contains(refusal, "bo is not a deployer of nav") || strings.HasSuffix(refusal, " on c") {
					t.Errorf("bo was told: %s", refusal)
				}
			}
		})
	}
}
