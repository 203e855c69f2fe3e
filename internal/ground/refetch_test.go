package ground

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/lab/world"
)

// ailingDepot fails each fetch while it has a fault.
type ailingDepot struct {
	fullDepot
	fault error
}

func (*ailingDepot) Watch(func())     {}
func (*ailingDepot) OnSurplus(func()) {}

func (d *ailingDepot) Fetch(release digest.Sum, done func(error)) {
	if fault := d.fault; fault != nil {
		d.loop.Post(func() { done(fault) })
		return
	}
	d.fullDepot.Fetch(release, done)
}

func TestAReplicaFetchesWhatItLacksSoonAfterItsDiskRecovers(t *testing.T) {
	var releases []digest.Sum
	for i := range byte(20) {
		releases = append(releases, digest.Of([]byte{i}))
	}
	for outage, within := range map[time.Duration]time.Duration{2 * time.Second: 5 * time.Second, 3 * time.Hour: 61 * time.Second} {
		w := world.New(1)
		var store *ailingDepot
		var r *retention
		var told error
		w.NewHost("replica", func(p *world.Process) {
			store = &ailingDepot{fullDepot{loop: p, has: map[digest.Sum]bool{}}, world.ErrFull}
			r = newRetention(&Ground{loop: p, config: Config{Depot: store}, ledger: lt.New().Ledger, crates: &crates{}})
			r.planned, r.stored = func() []digest.Sum { return releases }, func(err error) { told = err }
			r.retry()
		}).Start()
		if w.Run(outage); !errors.Is(told, world.ErrFull) {
			t.Errorf("the group was told %v of a full disk", told)
		}
		store.fault = nil
		if w.Run(within); len(r.lacking()) > 0 || told != nil {
			t.Errorf("%v after a fault of %v, it lacks %d releases, and the group was told %v", within, outage, len(r.lacking()), told)
		}
	}
}
