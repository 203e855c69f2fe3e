package ledger_test

import (
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func keptOrders(d *lt.Fixture) (orders []int) {
	for crate := range d.Crates("a", lt.Box, 0) {
		orders = append(orders, int(crate.Label.Order))
	}
	return orders
}

func TestKeepDeletesOnlyWhatIsOlderBothWays(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		keep, files int
		come, kept  []int
	}{
		"in order":                      {2, 1, []int{1, 2, 3, 4}, []int{3, 4}},
		"with no keep":                  {0, 1, []int{1, 2, 3}, []int{1, 2, 3}},
		"whole crates":                  {3, 2, []int{1, 2, 3}, []int{2, 3}},
		"one that is sent again":        {1, 1, []int{1, 2, 1, 2}, []int{2}},
		"an old one that comes late":    {1, 1, []int{2, 3, 1}, []int{3, 1}},
		"one that has overtaken":        {2, 1, []int{2, 1, 3}, []int{2, 1, 3}},
		"after a clock was far ahead":   {1, 1, []int{900, 1, 2, 3}, []int{900, 3}},
		"once newer ones pass the pair": {2, 1, []int{2, 1, 3, 4}, []int{3, 4}},
	} {
		d := lt.New()
		for _, order := range c.come {
			d.Crate("a", order, c.files, spec.Box{Keep: c.keep})
		}
		if box, _ := d.Box("a", lt.Box); !slices.Equal(keptOrders(d), c.kept) || box.Files != c.files*len(c.kept) || box.Crates != len(c.kept) {
			t.Errorf("%s: the ledger keeps %v, and counts %+v", name, keptOrders(d), box)
		}
	}
}

func TestADiscardedCrateDoesNotComeAgain(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for _, cluster := range []string{"a", "b"} {
		d.Crate(cluster, 1, 5, spec.Box{})
		d.Crate(cluster, 2, 1, spec.Box{})
	}
	discard := api.OutboxDiscard{OutboxName: api.OutboxName{App: lt.Box.App, Box: lt.Box.Name, Cluster: "a"}, Through: 1}
	if result := d.Do(ledger.Command{Caller: &lt.Admin, Unbox: &discard}); result.Number != 5 {
		t.Fatalf("the discard gave %+v", result)
	}
	d.Crate("a", 1, 5, spec.Box{})
	if other, _ := d.Box("b", lt.Box); !slices.Equal(keptOrders(d), []int{2}) || other.Files != 6 {
		t.Errorf("a keeps %v, and b %d files", keptOrders(d), other.Files)
	}
}
