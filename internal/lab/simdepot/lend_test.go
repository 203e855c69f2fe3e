package simdepot_test

import (
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
)

// upgradeTakes applies a patch of 10 MB at a site with four machines, which fault may harm meanwhile.
func upgradeTakes(t *testing.T, kind scenario.AppKind, needs map[string]string, fault func(machine *world.Host), lenders ...simdepot.Condition) time.Duration {
	s := &scenario.Scenario{Header: scenario.Header{Apps: []scenario.App{{Name: "app", Kind: kind, Size: 500e6}}}}
	s.Ops = []scenario.Op{{Kind: scenario.Deploy, App: "app", Change: 0.02}}
	w, catalog := world.New(1), simdepot.NewCatalog(s)
	catalog.Lenders = lenders
	open := func(site *simdepot.Site, self lan.Peer) (d *simdepot.Depot, host *world.Host) {
		host = w.NewHost("host", func(process *world.Process) { d = site.Open(process, self) })
		host.Start()
		return d, host
	}
	site := catalog.NewSite(4)
	ground, _ := open(catalog.NewSite(0), lan.Replica(0))
	controller, own := open(site, lan.Replica(0))
	var terms depot.Terms
	var machines []*world.Host
	for index := range 4 {
		_, host := open(site, lan.Machine(index))
		terms.Machines, machines = append(terms.Machines, index), append(machines, host)
	}
	p := &pair{T: t, versions: []digest.Sum{catalog.Release("app", 0), catalog.Release("app", 1)}, onLoop: func(work func()) { work() }}
	p.ground[0], p.controllers[0] = ground, controller
	p.until = func(what string, holds func() bool) {
		if !w.RunUntil(24*time.Hour, holds) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
	p.upload = func(_, version int) {
		p.must(p.await(func(done func(error)) { ground.Upload(p.versions[version], done) }))
	}
	p.install()
	patch := p.build(0, depot.Order{Base: p.versions[0], Target: p.versions[1]})
	terms.Needs = map[digest.Short]map[string]string{patch.Target: needs, patch.Bases[0]: nil}
	controller.Borrow(terms)
	began := own.Process().Elapsed()
	own.Process().After(time.Second, func() { fault(machines[0]) })
	p.must(p.apply(patch, 0))
	return own.Process().Elapsed() - began
}

func TestMachinesShareAPatchOfManyUnits(t *testing.T) {
	none, unmet := func(*world.Host) {}, map[string]string{"zone": "a"}
	alone, lent := upgradeTakes(t, scenario.Tree, unmet, none), upgradeTakes(t, scenario.Tree, nil, none)
	if lent > alone/2 {
		t.Errorf("it took %v, and %v alone", lent, alone)
	}
	if harmed := upgradeTakes(t, scenario.Tree, nil, (*world.Host).Kill); harmed <= lent || harmed >= alone {
		t.Errorf("it took %v with a machine killed, %v with none, and %v alone", harmed, lent, alone)
	}
	if program, alone := upgradeTakes(t, scenario.Binary, nil, none), upgradeTakes(t, scenario.Binary, unmet, none); program != alone {
		t.Errorf("one program took %v, and %v alone", program, alone)
	}
}

func TestAFaultyLenderCostsTime(t *testing.T) {
	none := func(*world.Host) {}
	sound := upgradeTakes(t, scenario.Tree, nil, none)
	for _, condition := range []simdepot.Condition{simdepot.Dead, simdepot.Slow, simdepot.Wrong} {
		if took := upgradeTakes(t, scenario.Tree, nil, none, simdepot.Sound, condition); took <= sound {
			t.Errorf("it took %v with %s machines, and %v with sound ones", took, condition, sound)
		}
	}
}
