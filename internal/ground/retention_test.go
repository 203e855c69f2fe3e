package ground

import (
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// fullDepot is one whose peers have everything.
type fullDepot struct {
	depot.Ground
	loop loop.Loop
	has  map[digest.Sum]bool
}

func (s fullDepot) Has(release digest.Sum) bool { return s.has[release] }

func (s fullDepot) Fetch(release digest.Sum, done func(error)) {
	s.loop.Post(func() { s.has[release] = true; done(nil) })
}

func TestAReplicaThatCatchesUpFetchesReleasesThatOnlyTheHistoryOffers(t *testing.T) {
	d, w := lt.New(), world.New(1)
	var changes []ledger.Change
	d.Changed = func(change ledger.Change) { changes = append(changes, change) }
	for version := 1; version <= 5; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version)
	}
	var s *retention
	w.NewHost("replica", func(p *world.Process) {
		s = &retention{
			copied: func(digest.Sum) {},
			loop:   p, depot: fullDepot{loop: p, has: map[digest.Sum]bool{}}, ledger: d.Ledger, planned: func() []digest.Sum { return nil },
			stored: func(error) {}, offered: map[string]uint64{}, missing: map[digest.Sum]bool{}, tidy: loop.NewAlarm(p, func() {}),
		}
		for _, change := range changes {
			for _, pair := range d.Touched(change) {
				s.update(pair)
			}
		}
		s.fetch()
	}).Start()
	w.Run(time.Minute)
	if len(s.wanted()) != 5 || len(s.lacking()) > 0 {
		t.Fatalf("it lacks %d of %d releases", len(s.lacking()), len(s.wanted()))
	}
}
