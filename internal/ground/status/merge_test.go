package status_test

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func TestAnAlertThatManyClustersShareIsOneOfThoseThatItsReaderMaySee(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	fleet := r.Fleet().Spec
	var added []string
	for i := range 500 {
		added = append(added, fmt.Sprintf("shop-%03d", i))
		fleet.Clusters = append(slices.Clip(fleet.Clusters), spec.Cluster{Site: spec.Site{Name: added[i], Node: contact.Node(100 + i)}, Machines: 1, Quota: lt.Quota})
	}
	r.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: r.Fleet().Revision, Fleet: fleet}})
	viewer := func(clusters []string) api.Caller {
		return api.Caller{Grants: []api.Grant{{Role: api.Viewer, Clusters: clusters}}}
	}
	for _, reader := range []struct {
		caller        api.Caller
		alerts, count int
		first         string
	}{{lt.Admin, 1, 500, "shop-000"}, {viewer(added[470:]), 1, 30, "shop-470"}, {viewer(added[:3]), 3, 0, ""}} {
		alerts, _ := r.view(reader.caller).Alerts()
		if len(alerts) != reader.alerts || alerts[0].Kind != api.NoContact || alerts[0].Count != reader.count || reader.count > 0 && alerts[0].Clusters[0] != reader.first {
			t.Errorf("%+v", alerts)
		}
		if each, _ := r.view(reader.caller).EachAlert(); len(each) != max(reader.alerts, reader.count) {
			t.Errorf("%d alerts stand behind %+v", len(each), alerts)
		}
	}
}
