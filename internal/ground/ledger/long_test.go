package ledger_test

import (
	"strings"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
)

// wideFounding has a fleet and a plan of some sizes.
func wideFounding(at level.Level, fleet, plan int) []byte {
	founding := ledger.Founding{Fleet: lt.Fleet(), Charter: lt.Charter(at)}
	founding.Fleet.Clusters[0].Labels["padding"], founding.Charter.Plan = strings.Repeat("x", fleet), make([]byte, plan)
	return ledger.Command{Found: &founding}.Encode()
}

func TestAFleetAndAPlanThatNoEntryHoldsTogetherTakeEffectWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	const most = replica.MaxCommand
	d := &lt.Fixture{Ledger: ledger.New(func(ledger.Change) {}), State: lt.State{}}
	d.Load(d.State)
	equal(t, "the entries for a ledger of the third level", len(ledger.Entries(d.Ledger, wideFounding(level.Third, most/4, most))), 1)
	equal(t, "whether a fleet that no message holds is refused", ledger.Command{Found: &ledger.Founding{}}.CheckSize(most+1) != nil, true)

	entries := ledger.Entries(d.Ledger, wideFounding(level.Top, most/4, most))
	for _, entry := range entries {
		equal(t, "whether an entry fits the log", len(entry) <= most, true)
	}
	equal(t, "void without its first part", store(d, entries[1:]), true)
	equal(t, "the keys that are left", len(d.State), 0)
	equal(t, "void", store(d, entries), false)
	equal(t, "the plan's size", len(d.Fleet().Charter.Plan), most)
}
