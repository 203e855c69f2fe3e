package ground

import (
	"fmt"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Each of 2,000 sites has a box that keeps 50 crates.
func BenchmarkCratesOfAWideFleet(b *testing.B) {
	w, order := lt.NewWide(b), 0
	come := func(cluster string) {
		order++
		label := message.Crate{Release: digest.Of(fmt.Append(nil, order)), Box: lt.Box, Terms: spec.Box{Keep: 50}, Order: int64(order), Files: 1}
		w.Commit(b, ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: cluster, Body: ledger.Crate{Label: label}}})
	}
	for i := range 50 * len(w.Names) {
		come(w.Names[i%len(w.Names)])
	}
	var known boxed
	b.Run("start", func(b *testing.B) {
		for b.Loop() {
			known = boxed{}
			known.follow(w.Ledger, "")
		}
	})
	b.Run("arrival", func(b *testing.B) {
		for b.Loop() {
			come(w.Names[0])
			known.follow(w.Ledger, w.Names[0])
		}
	})
	b.Run("collection", func(b *testing.B) {
		for b.Loop() {
			known.follow(w.Ledger, "")
			crateBases(w.Ledger)
		}
	})
}
