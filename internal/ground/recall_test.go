package ground

import (
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestNoCrateFromBeforeASiteHadItsAppIsSentBack(t *testing.T) {
	d := lt.New()
	box := message.Box{App: lt.App, Name: "dumps"}
	r, site := recalls{g: &Ground{ledger: d.Ledger}}, &siteRecall{cluster: "a"}
	site.bill.Recall = &message.Recall{Wanted: []message.CrateMark{{Box: box, Order: 1}}}
	earlier, own := d.Submit(lt.Deploy(1, "b")).Number, d.Submit(lt.Deploy(2, "a")).Number
	for i, generation := range []uint64{earlier, own} {
		label := message.Crate{Release: lt.Release(10 + i), Box: box, Generation: generation, Order: int64(1 + i), Files: 1}
		d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: "a", Body: ledger.Crate{Label: label}}})
		if chosen := r.choose(site); (chosen.Release == label.Release) != (generation == own) {
			t.Errorf("after a crate of generation %d, the ground chooses %+v", generation, chosen)
		}
	}
}
