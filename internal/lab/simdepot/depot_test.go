package simdepot_test

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/lan"
	"lodestar/internal/message"
)

const size = 100_000_000

type rig struct {
	*testing.T
	world    *world.World
	catalog  *simdepot.Catalog
	hosts    []*world.Host
	depots   []*simdepot.Depot
	versions []digest.Sum
}

func newRig(t *testing.T, changes ...float64) *rig {
	s := &scenario.Scenario{Header: scenario.Header{Apps: []scenario.App{{Name: "a", Size: size}}}}
	for _, change := range changes {
		s.Ops = append(s.Ops, scenario.Op{Kind: scenario.Deploy, App: "a", Change: change})
	}
	r := &rig{T: t, world: world.New(1), catalog: simdepot.NewCatalog(s), depots: make([]*simdepot.Depot, 2)}
	site := r.catalog.NewSite(0)
	for i := range r.depots {
		r.hosts = append(r.hosts, r.world.NewHost("h", func(p *world.Process) { r.depots[i] = site.Open(p, lan.Replica(i)) }))
		r.hosts[i].Start()
	}
	for version := range len(changes) + 1 {
		r.versions = append(r.versions, r.catalog.Release("a", version))
	}
	return r
}

func (r *rig) await(operation func(digest.Sum, func(error)), id digest.Sum) (err error) {
	finished := false
	operation(id, func(result error) { finished, err = true, result })
	if !r.world.RunUntil(time.Hour, func() bool { return finished }) {
		r.Fatal("no answer")
	}
	return err
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) build(order depot.Order) (built message.Patch) {
	r.must(r.await(func(_ digest.Sum, done func(error)) {
		r.depots[0].Build(order, func(p message.Patch, err error) { built = p; done(err) })
	}, order.Target))
	return built
}

func (r *rig) apply(p message.Patch) error {
	return r.await(func(id digest.Sum, done func(error)) {
		r.depots[1].Apply(p, func(index int) ([]byte, bool) {
			piece, ok := r.depots[0].Piece(id, index)
			proven, _ := piece.PatchID()
			return piece.Data, ok && proven == id
		}, done)
	}, p.ID)
}

func TestPatchesCostWhatChanged(t *testing.T) {
	r := newRig(t, 0.5, 0, 0.5)
	if r.versions[1] != r.versions[2] {
		t.Error("a version that changes nothing has a release of its own")
	}
	for _, id := range r.versions {
		r.must(r.await(r.depots[0].Upload, id))
	}
	for _, test := range []struct {
		base, target digest.Sum
		share        float64
	}{{digest.Sum{}, r.versions[1], 1}, {r.versions[0], r.versions[1], 0.5}, {r.versions[0], r.versions[3], 0.75}, {r.versions[3], r.versions[1], 0.5}} {
		if got := float64(r.build(depot.Order{Base: test.base, Target: test.target}).Size) / size; got < test.share*0.99 || got > test.share*1.01 {
			t.Errorf("a patch has %.4f of the release, want %v", got, test.share)
		}
	}
}

func TestDamageIsFoundOnUseAndRepairedByItsChunks(t *testing.T) {
	r := newRig(t, 0.1)
	ground, cluster, base := r.depots[0], r.depots[1], r.versions[0]
	r.must(r.await(ground.Upload, base))
	r.must(r.await(ground.Upload, r.versions[1]))
	r.must(r.await(cluster.Fetch, base))
	upgrade := r.build(depot.Order{Base: base, Target: r.versions[1]})

	r.hosts[1].Partition()
	cluster.Corrupt()
	if !cluster.Has(base) || r.apply(upgrade) == nil || cluster.Has(base) || r.await(cluster.Install, base) == nil || cluster.Intact(base) {
		t.Fatal("a damaged base was not found by using it")
	}
	repair := r.build(depot.Order{Target: base, Repair: cluster.Damaged()[0].Chunks})
	if repair.Size > size/100 {
		t.Errorf("the repair has %d bytes", repair.Size)
	}
	r.must(r.apply(repair))
	r.must(r.apply(upgrade))

	r.hosts[1].Disk().Wipe()
	r.hosts[1].Start()
	if err := r.await(r.depots[1].Fetch, base); !errors.Is(err, depot.ErrAbsent) {
		t.Fatalf("a wiped depot that is cut off fetched with %v", err)
	}
}
