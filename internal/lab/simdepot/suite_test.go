package simdepot_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// These tests hold the real depots and the simulator's to one contract, so that
// what a simulation shows is true of real nodes.

func TestEitherDepot(t *testing.T) {
	for name, test := range map[string]func(*pair){
		"a release that nobody has is absent":      absent,
		"securing takes a second replica":          securing,
		"a measure counts what each base lacks":    measuring,
		"a patch costs what changed":               patching,
		"every replica gives the same patch":       samePatch,
		"a bad patch is told from passing trouble": badPatch,
		"damage is found on use, and repaired":     repairing,
		"damage is mended from the site":           mending,
		"an abandoned patch can be applied later":  abandoning,
		"a patch is applied as its pieces arrive":  arriving,
		"only what is not retained is collected":   collecting,
	} {
		for kind, open := range map[string]func(*testing.T) *pair{"real": newRealPair, "simulated": newSimulatedPair} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				test(open(t))
			})
		}
	}
}

// The app has a version before each of changes, and one after.
const suiteSize = 2_000_000

var suiteChanges = []float64{0.1, 0.2}

// pair is a ground and a cluster, of either kind.
type pair struct {
	*testing.T
	ground      [3]depot.Ground
	controllers [3]depot.Cluster
	versions    []digest.Sum

	// onLoop runs work on a depot's loop, and until waits for something that it reads there.
	onLoop func(work func())
	until  func(what string, holds func() bool)
	upload func(replica, version int)
	// cutOff keeps a replica of the ground from being reached.
	cutOff func(replica int)
	// damage spoils some of a controller's only release, the first version.
	damage func(controller int)
}

func (p *pair) await(start func(done func(error))) (err error) {
	p.Helper()
	finished := false
	p.onLoop(func() { start(func(result error) { finished, err = true, result }) })
	p.until("an answer", func() bool { return finished })
	return err
}

func (p *pair) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *pair) has(d depot.Holder, version int) (has bool) {
	p.onLoop(func() {
		if has = d.Has(p.versions[version]); has != slices.Contains(d.Releases(), p.versions[version]) && has == d.Has(p.versions[version]) {
			p.Errorf("Has says %v of version %d, and Releases does not", has, version)
		}
	})
	return has
}

func (p *pair) fetch(d depot.Holder, version int) error {
	return p.await(func(done func(error)) { d.Fetch(p.versions[version], done) })
}

func (p *pair) build(replica int, order depot.Order) (patch message.Patch) {
	p.Helper()
	p.must(p.await(func(done func(error)) {
		p.ground[replica].Build(order, func(built depot.Built, err error) {
			patch = built.Patch
			done(err)
		})
	}))
	return patch
}

// apply gives the first controller a patch's pieces from one replica, as far as they prove themselves.
func (p *pair) apply(patch message.Patch, replica int) error {
	return p.await(func(done func(error)) {
		p.controllers[0].Apply(patch, func(index int) ([]byte, bool) {
			piece, ok := p.ground[replica].Piece(patch.ID, index)
			proven, _ := piece.PatchID()
			return piece.Data, ok && proven == patch.ID
		}, done)
	})
}

// install uploads every version, and has the first controller hold the first.
func (p *pair) install() {
	p.Helper()
	for version := range p.versions {
		p.upload(0, version)
	}
	p.must(p.apply(p.build(0, depot.Order{Target: p.versions[0]}), 0))
}

func abandoning(p *pair) {
	p.install()
	patch, abandoned := p.build(0, depot.Order{Target: p.versions[1], Base: p.versions[0]}), make(chan struct{})
	err := p.await(func(done func(error)) {
		p.controllers[0].Apply(patch, func(index int) ([]byte, bool) {
			<-abandoned
			piece, ok := p.ground[0].Piece(patch.ID, index)
			return piece.Data, ok
		}, done)
		p.controllers[0].(depot.Abandoner).Abandon(patch.Target)
		close(abandoned)
	})
	if !errors.Is(err, depot.ErrAbandoned) || p.has(p.controllers[0], 1) {
		p.Errorf("it ended with %v", err)
	}
	p.must(p.apply(patch, 0))
}

func arriving(p *pair) {
	p.install()
	patch := p.build(0, depot.Order{Target: p.versions[1], Base: p.versions[0]})
	var misses atomic.Int32
	p.must(p.await(func(done func(error)) {
		p.controllers[0].(depot.Overlapper).ApplyArriving(patch, func(index int) ([]byte, bool) {
			if index == message.PieceCount(patch.Size)-1 && misses.Add(1) <= 3 {
				return nil, false
			}
			piece, ok := p.ground[0].Piece(patch.ID, index)
			return piece.Data, ok
		}, done)
	}))
	if !p.has(p.controllers[0], 1) {
		p.Error("the release is not there")
	}
}

func absent(p *pair) {
	id := p.versions[0]
	for name, start := range map[string]func(func(error)){
		"Fetch":      func(done func(error)) { p.controllers[0].Fetch(id, done) },
		"Secure":     func(done func(error)) { p.ground[0].Secure(id, done) },
		"FetchPatch": func(done func(error)) { p.ground[0].FetchPatch(id, done) },
		"Measure":    func(done func(error)) { p.ground[0].Measure(id, nil, func(_ depot.Measured, err error) { done(err) }) },
		"Build": func(done func(error)) {
			p.ground[0].Build(depot.Order{Target: id}, func(_ depot.Built, err error) { done(err) })
		},
	} {
		if err := p.await(start); !errors.Is(err, depot.ErrAbsent) {
			p.Errorf("%s: %v", name, err)
		}
	}
	p.onLoop(func() {
		if _, ok := p.ground[0].Piece(id, 0); ok || p.ground[0].HasPatch(id) {
			p.Error("a patch that was never built is offered")
		}
	})
}

func securing(p *pair) {
	secure := func(version int) error {
		return p.await(func(done func(error)) { p.ground[0].Secure(p.versions[version], done) })
	}
	p.upload(1, 0)
	p.cutOff(2)
	if p.must(secure(0)); !p.has(p.ground[0], 0) {
		p.Error("it did not take the release from the replica that had it")
	}
	p.upload(0, 1)
	if p.must(secure(1)); !p.has(p.ground[1], 1) {
		p.Error("no other replica has the release")
	}
	p.upload(0, 2)
	p.cutOff(1)
	if err := secure(2); err == nil || errors.Is(err, depot.ErrAbsent) {
		p.Errorf("alone: %v", err)
	}
}

func measuring(p *pair) {
	p.upload(0, 0)
	p.upload(0, 1)
	var m depot.Measured
	p.must(p.await(func(done func(error)) {
		p.ground[0].Measure(p.versions[1], []digest.Sum{p.versions[0], p.versions[1], p.versions[2], {}}, func(measured depot.Measured, err error) {
			m = measured
			done(err)
		})
	}))
	changed := int64(suiteChanges[0] * suiteSize)
	if m.Size != suiteSize || m.Added[0] < changed || m.Added[0] >= suiteSize || !slices.Equal(m.Added[1:], []int64{0, suiteSize, suiteSize}) {
		p.Errorf("measured %+v", m)
	}
	for i, size := range map[int]int64{0: changed, 2: suiteSize, 3: suiteSize} {
		if m.Guesses[i] < size/2 || m.Guesses[i] > 2*size {
			p.Errorf("guessed %d for %d", m.Guesses[i], size)
		}
	}
}

func patching(p *pair) {
	p.install()
	told := false
	p.onLoop(func() { p.controllers[0].Watch(func() { told = true }) })
	for version, change := range suiteChanges {
		base, target := p.versions[version], p.versions[version+1]
		// The replica that builds it has to fetch both releases.
		patch := p.build(1, depot.Order{Base: base, Target: target})
		if share := float64(patch.Size) / suiteSize / change; share < 1 || share > 1.01 || patch.Target != target.Short() || !slices.Equal(patch.Bases, []digest.Short{base.Short()}) {
			p.Errorf("built %+v for a change of %v", patch, change)
		}
		if p.must(p.apply(patch, 1)); !p.has(p.controllers[0], version+1) {
			p.Errorf("version %d is not there", version+1)
		}
	}
	p.until("the watcher is told", func() bool { return told })
	if p.must(p.fetch(p.controllers[1], 2)); !p.has(p.controllers[1], 2) || p.has(p.controllers[1], 1) {
		p.Error("a fetch did not bring just its release")
	}
}

func samePatch(p *pair) {
	p.upload(0, 0)
	order := depot.Order{Target: p.versions[0], KeyFor: func(plain digest.Sum) message.PatchKey { return message.PatchKey(plain[:16]) }}
	patch := p.build(0, order)
	if again := p.build(1, order); again.ID != patch.ID || again.Key != patch.Key || patch.Key.IsZero() {
		p.Errorf("one replica built %v, and another %v", patch, again)
	}
	order.KeyFor = nil
	if clear := p.build(0, order); clear.ID == patch.ID || clear.Size != patch.Size || !clear.Key.IsZero() {
		p.Errorf("it is %v in the clear, and %v encrypted", clear, patch)
	}
	p.must(p.await(func(done func(error)) { p.ground[2].FetchPatch(patch.ID, done) }))
	p.must(p.apply(patch, 2))
	p.onLoop(func() {
		if _, ok := p.ground[2].Piece(patch.ID, message.PieceCount(patch.Size)); ok || !p.ground[2].HasPatch(patch.ID) {
			p.Error("asking for a piece past the end gave one, or lost the patch")
		}
	})
}

func badPatch(p *pair) {
	p.upload(0, 0)
	p.upload(0, 1)
	first, second := p.build(0, depot.Order{Target: p.versions[0]}), p.build(0, depot.Order{Base: p.versions[0], Target: p.versions[1]})
	for trouble, err := range map[string]error{"no pieces": p.apply(first, 1), "no base": p.apply(second, 0)} {
		if err == nil || errors.Is(err, depot.ErrBadPatch) {
			p.Errorf("with %s: %v", trouble, err)
		}
	}
	first.Target++
	if err := p.apply(first, 0); !errors.Is(err, depot.ErrBadPatch) || p.has(p.controllers[0], 0) {
		p.Errorf("with another target: %v", err)
	}
}

func repairing(p *pair) {
	p.install()
	p.damage(0)
	upgrade := p.build(0, depot.Order{Base: p.versions[0], Target: p.versions[1]})
	if err := p.apply(upgrade, 0); err == nil || errors.Is(err, depot.ErrBadPatch) || p.has(p.controllers[0], 0) || p.has(p.controllers[0], 1) {
		p.Fatalf("on a damaged base: %v", err)
	}
	var damaged []message.Damage
	if p.onLoop(func() { damaged = p.controllers[0].Damaged() }); len(damaged) != 1 || damaged[0].Release != p.versions[0] {
		p.Fatalf("it lists %v", damaged)
	}
	repair := p.build(0, depot.Order{Target: p.versions[0], Repair: damaged[0].Chunks})
	p.must(p.apply(repair, 0))
	p.must(p.apply(upgrade, 0))
	if p.onLoop(func() { damaged = p.controllers[0].Damaged() }); repair.Size > suiteSize/4 || len(damaged) > 0 || !p.has(p.controllers[0], 0) {
		p.Errorf("a repair of %d bytes left %v", repair.Size, damaged)
	}
}

func mending(p *pair) {
	p.install()
	p.must(p.fetch(p.controllers[1], 0))
	p.damage(0)
	upgrade := p.build(0, depot.Order{Base: p.versions[0], Target: p.versions[1]})
	// The attempt that finds the damage may fail.
	if err := p.apply(upgrade, 0); err != nil {
		p.until("the base is mended", func() bool { return p.controllers[0].Has(p.versions[0]) })
		p.must(p.apply(upgrade, 0))
	}
}

func collecting(p *pair) {
	p.install()
	controller := p.controllers[0]
	p.must(p.apply(p.build(0, depot.Order{Base: p.versions[0], Target: p.versions[1]}), 0))
	if !p.has(controller, 0) {
		p.Fatal("a release was collected before the first Retain")
	}
	p.onLoop(func() { controller.Retain(p.versions[1:2]) })
	p.until("the first version is collected", func() bool { return !controller.Has(p.versions[0]) })
	p.must(p.apply(p.build(0, depot.Order{Base: p.versions[1], Target: p.versions[2]}), 0))
	p.onLoop(func() { controller.Retain(p.versions[2:]) })
	if p.until("the second version is collected", func() bool { return !controller.Has(p.versions[1]) }); !p.has(controller, 2) {
		p.Error("a retained release was collected")
	}
}
