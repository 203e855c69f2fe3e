package amend_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/amend"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func TestAFleetIsRefusedPastTheLimitOfItsGroundsLevel(t *testing.T) {
	for _, c := range []struct {
		ground  level.Level
		sites   int
		refusal string
	}{
		{level.Third, 10_001, "levels raise ground"},
		{level.Top, 50_001, "at most 50000"},
		// These pass the limit, and are refused only for the keys that they lack.
		{level.Third, 10_000, "run init again"},
		{level.Top, 50_000, "run init again"},
	} {
		old, charter := fleet(t)
		charter.Members[0].Level = c.ground
		wide, _ := fleet(t)
		for node := contact.Node(100); len(wide.Relays)+len(wide.Clusters) < c.sites; node++ {
			wide.Clusters = append(wide.Clusters, spec.Cluster{Site: spec.Site{Name: fmt.Sprint("shop-", node), Node: node}, Machines: 1, Quota: 1e9})
		}
		if _, err := amend.Fleet(old, charter, api.NewFleet{Fleet: wide}, nil, amend.Facts{}, epoch); !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%d sites at level %v gave %v", c.sites, c.ground, err)
		}
	}
}
