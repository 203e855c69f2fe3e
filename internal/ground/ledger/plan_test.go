package ledger_test

import (
	"bytes"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
)

func TestALongPlanIsStoredInParts(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		d := lt.NewAt(at)
		for _, size := range []int{300_000, 300_000, 70_000, 0} {
			charter := lt.Charter(at)
			charter.Plan = bytes.Repeat([]byte{byte(size), 1, 2}, size/3)
			d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet(), Charter: &charter}})
			largest, stored := 0, 0
			for _, value := range d.State {
				largest, stored = max(largest, len(value)), stored+len(value)
			}
			if d.Load(d.State); !bytes.Equal(d.Fleet().Charter.Plan, charter.Plan) || stored > size+20_000 {
				t.Errorf("at level %v, a plan of %d bytes came back as %d, from %d in all", at, size, len(d.Fleet().Charter.Plan), stored)
			}
			if largest >= 40_000 {
				t.Errorf("at level %v the largest record has %d bytes", at, largest)
			}
		}
	}
}
