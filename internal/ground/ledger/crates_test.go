package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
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

func TestADiscardSparesTheCrateThatARestoreWouldLoad(t *testing.T) {
	t.Parallel()
	d, db := lt.New(), lt.Deploy(1, "a")
	db.Spec.Stateful, db.Spec.Restore = true, spec.Restore{From: lt.Box.String(), Command: []string{"load"}}
	db.App = "db"
	if result := d.Submit(db); result.Refusal != nil {
		t.Fatal(result.Refusal)
	}
	discard := func(through uint64, want ...int) {
		t.Helper()
		d.Do(ledger.Command{Caller: &lt.Admin, Unbox: &api.OutboxDiscard{OutboxName: api.OutboxName{App: lt.Box.App, Box: lt.Box.Name, Cluster: "a"}, Through: through}})
		if !slices.Equal(keptOrders(d), want) {
			t.Errorf("through %d, the ledger keeps %v", through, keptOrders(d))
		}
	}
	for _, order := range []int{1, 3, 2} {
		d.Crate("a", order, 1, spec.Box{})
	}
	discard(3, 3)
	d.Crate("a", 4, 1, spec.Box{})
	discard(4, 4)
	removal := lt.Act(api.Remove, "a")
	removal.App = db.App
	d.Submit(removal)
	discard(4)
}

func TestOnlyTheKeepInForceDeletes(t *testing.T) {
	t.Parallel()
	type generation struct {
		keep  int
		state message.State
	}
	const unreported, removed = message.State(0), -1
	for name, c := range map[string]struct {
		history []generation
		kept    int
	}{
		"lowered":                        {[]generation{{5, message.Running}, {1, message.Running}}, 1},
		"lowered by one that has failed": {[]generation{{0, message.Running}, {1, message.Failed}}, 6},
		"lowered by one that may fail":   {[]generation{{4, message.Running}, {1, message.RollingOut}}, 4},
		"raised while files waited":      {[]generation{{1, message.Running}, {5, message.Running}}, 5},
		"raised, and not yet reported":   {[]generation{{1, message.Running}, {0, unreported}}, 6},
		"raised by one that has failed":  {[]generation{{2, message.Running}, {5, message.Failed}}, 2},
		"raised, and then removed":       {[]generation{{1, message.Running}, {3, message.Running}, {removed, message.Removed}}, 3},
	} {
		d := lt.New()
		for at, g := range c.history {
			submission := lt.Deploy(at+1, "a")
			if submission.Spec.Outbox = map[string]spec.Box{lt.Box.Name: {Keep: g.keep}}; g.keep == removed {
				submission = lt.Act(api.Remove, "a")
			}
			if d.Submit(submission); g.state != unreported {
				d.Report("a", uint64(at+1), g.state, at+1)
			}
		}
		for order := range 6 {
			d.Crate("a", order+1, 1, spec.Box{Keep: 1})
		}
		if kept := keptOrders(d); len(kept) != c.kept {
			t.Errorf("%s: the ledger keeps %v, and not %d files", name, kept, c.kept)
		}
	}
}

func TestKeepCountsOnlyFilesThatAreSurelyNewerAndEachOnce(t *testing.T) {
	t.Parallel()
	crate := func(order, span int, ids ...digest.Short) ledger.Crate {
		label := message.Crate{Release: lt.Release(order), Box: lt.Box, Terms: spec.Box{Keep: 2}, Order: int64(order), Span: int64(span), Files: len(ids)}
		return ledger.Crate{Label: label, IDs: ids}
	}
	twin := func(c ledger.Crate) ledger.Crate {
		c.Label.Release = digest.Sum{0xff, 0xff}
		return c
	}
	for name, c := range map[string]struct {
		later []ledger.Crate
		stays bool
	}{
		"two newer files":                 {[]ledger.Crate{crate(20, 5, 3, 2)}, false},
		"an old file beside a new one":    {[]ledger.Crate{crate(20, 15, 3, 2)}, true},
		"one of the same millisecond":     {[]ledger.Crate{twin(crate(10, 0, 2)), crate(20, 0, 3)}, true},
		"one file that is sent twice":     {[]ledger.Crate{crate(20, 0, 2), crate(21, 0, 2)}, true},
		"two files, one of them repeated": {[]ledger.Crate{crate(20, 0, 2), crate(21, 0, 3, 2)}, false},
	} {
		d := lt.New()
		for _, came := range append([]ledger.Crate{crate(10, 0, 1)}, c.later...) {
			d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: came}})
		}
		if all := len(keptOrders(d)) == 1+len(c.later); all != c.stays || slices.Contains(keptOrders(d), 10) != c.stays {
			t.Errorf("%s: the ledger keeps %v", name, keptOrders(d))
		}
	}
}

func TestAnEpochMarksTheNewestCrateThatHasCome(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for _, order := range []int{1, 4, 2, 3} {
		d.Crate("a", order, 1, spec.Box{})
	}
	d.Crate("b", 9, 1, spec.Box{})
	d.Do(epochRequest(d, 100, 1))
	site := d.Site("a")
	if marks := d.Epoch(site, site.Offers[0]).Newest; len(marks) != 1 || marks[0].Box != lt.Box || marks[0].Order != 4 {
		t.Errorf("the marks are %+v", marks)
	}
}

func TestAnEpochMarksACrateThatIsKnownToBeOnItsWay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		waiting     int
		taken, want int64
	}{"a later one": {2, 20, 5}, "the one that has come": {1, 10, 4}, "an earlier one": {2, 9, 4}} {
		d := lt.New()
		label := message.Crate{Release: lt.Release(1), Box: lt.Box, Order: 4, Taken: 10, Files: 1}
		d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: ledger.Crate{Label: label}}})
		d.Do(epochRequest(d, 100, 1))
		site, id := d.Site("a"), lt.Release(c.waiting).Short()
		site.Report.Boxes = []message.BoxStatus{{Box: lt.Box, Files: 1, Oldest: c.taken, Newest: c.taken, Ends: [2]digest.Short{id, id}}}
		if marks := d.Epoch(site, site.Offers[0]).Newest; len(marks) != 1 || marks[0].Order != c.want {
			t.Errorf("if the report has %s waiting, the marks are %+v", name, marks)
		}
	}
}

func TestAnEpochBoundsTheNewestCrateOfEveryBox(t *testing.T) {
	t.Parallel()
	const boxes = 300
	d := lt.New()
	for n := 1; n <= boxes; n++ {
		label := message.Crate{Release: lt.Release(n), Box: message.Box{App: fmt.Sprint("db-", n), Name: "dumps"}, Order: int64(n), Files: 1}
		d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: ledger.Crate{Label: label}}})
	}
	d.Do(epochRequest(d, 100, 1))
	marks := d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Newest
	for n := 1; n <= boxes; n++ {
		covers := func(m message.CrateMark) bool {
			return m.Order >= int64(n) && (m.Box == message.OtherBoxes || m.Box.App == fmt.Sprint("db-", n))
		}
		if !slices.ContainsFunc(marks, covers) {
			t.Fatalf("no mark covers box %d", n)
		}
	}
}

func TestAnIntentWithARestoreDatesItsPurgeAndMarksItsBox(t *testing.T) {
	t.Parallel()
	d, db, purge := lt.New(), lt.Deploy(1, "a"), lt.Act(api.Remove, "a")
	db.Spec.Stateful, db.Spec.Restore, purge.Purge = true, spec.Restore{From: lt.Box.String(), Command: []string{"load"}}, true
	d.Submit(db)
	d.Crate("a", 7, 1, spec.Box{})
	d.Submit(purge)
	outcomes := []message.Outcome{{Generation: 2, State: message.Removed, Time: 1234}}
	d.Hear("a", message.Report{Epoch: 2, Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Removed, Outcomes: outcomes}}})
	d.Submit(db)
	pair := d.Pair("a", lt.App)
	if dumps := d.IntentToSend(pair, pair.Newest()).Unseal().Dumps; dumps.PurgedAt != 1234 || dumps.Newest.Order != 7 {
		t.Errorf("it has %+v", dumps)
	}
}
