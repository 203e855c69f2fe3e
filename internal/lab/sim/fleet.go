package sim

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"

	"lodestar/internal/agent"
	"lodestar/internal/cluster"
	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/ground"
	"lodestar/internal/keys"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/lan"
	"lodestar/internal/message"
	"lodestar/internal/patch"
	"lodestar/internal/replica"
	"lodestar/internal/spec"
)

// version is as long as a real build's, since reports carry it.
const version = "v0.0.0-20300101000000-lab1"

// fleet is a scenario's nodes, and the world that they run in.
type fleet struct {
	world      *world.World
	scenario   *scenario.Scenario
	catalog    *simdepot.Catalog
	radio      *emulator.Radio
	authority  keys.Authority
	charter    message.Charter
	installed  *contact.Plan // the charter's
	signatures signatures
	spareKeys  uint32 // installed at every site, for rotations
	nodes      map[scenario.Target]*node
	plans      map[string]*contact.Plan // by wire form
	random     *rand.Rand               // the operators'
}

// node is a host, and the parts of its latest process that the lab touches.
type node struct {
	host    *world.Host
	depot   *simdepot.Depot
	custody *custody.Node
	tap     *tap
	ground  *ground.Ground
	reader  *reader
	runtime *runtime
}

func newFleet(w *world.World, s *scenario.Scenario, installed *contact.Plan, seed uint64) *fleet {
	authority := keys.SeededAuthority(seed)
	return &fleet{
		world: w, scenario: s, catalog: simdepot.NewCatalog(s), radio: emulator.NewRadio(w, s.Plan, s.Weather),
		authority: authority, charter: authority.Charter(s.Fleet, installed.Encode()), installed: installed,
		signatures: signatures{maphash.MakeSeed(), map[signed]struct{}{}},
		nodes:      map[scenario.Target]*node{}, plans: map[string]*contact.Plan{}, random: w.NewRand("operators"),
	}
}

// build adds every node, and starts it.
func (r *run) build() {
	fleet := r.scenario.Fleet
	r.addGround(fleet.Ground)
	for _, relay := range fleet.Relays {
		n, target := &node{}, scenario.Target{Role: scenario.Relay, Site: relay.Name}
		n.host = r.world.NewHost(target.String(), func(p *world.Process) {
			r.openCustody(n, p, relay.Site, custody.Config{Blobs: r.scales[relay.Name].open(p)})
		})
		r.nodes[target], r.scales[relay.Name] = n, &scale{}
		n.host.Start()
	}
	for _, c := range fleet.Clusters {
		r.addCluster(c)
	}
}

// add puts a node on a LAN and starts it. A boot that fails is a bug.
func (r *run) add(site *world.Site, depots *simdepot.Site, target scenario.Target, boot func(*node, *world.Process) error) {
	n, peer, founding := &node{}, lan.Peer{Machine: target.Role == scenario.Machine, Index: target.Index}, true
	n.host = site.AddNamed(target.String(), peer, func(p *world.Process) {
		if founding && !peer.Machine {
			replica.Init(p.KV())
		}
		founding = false
		n.depot = depots.Open(p, peer)
		if err := boot(n, p); err != nil {
			panic(fmt.Sprintf("starting: %v", err))
		}
	})
	r.nodes[target] = n
	n.host.Start()
}

func (r *run) addGround(self spec.Site) {
	site, depots := r.world.NewSite(self.Name), r.catalog.NewSite(0)
	for index := range lan.Replicas {
		r.add(site, depots, scenario.Target{Role: scenario.Ground, Index: index}, func(n *node, p *world.Process) (err error) {
			n.depot.KeepAWhile()
			r.loadBackup(n, p, index)
			trust := r.openCustody(n, p, self, custody.Config{LAN: p.Net(), Patches: n.depot})
			n.ground, err = ground.New(ground.Config{
				Loop: p, KV: p.KV(), Net: p.Net(), Index: index, Depot: n.depot, Node: n.custody, Keys: trust,
				Fleet: r.scenario.Fleet, AdminToken: digest.Of([]byte(r.authority.AdminToken())),
			})
			if err == nil {
				n.reader = r.newReader(p, n.ground, index)
			}
			return err
		})
	}
}

func (r *run) addCluster(c spec.Cluster) {
	site, depots := r.world.NewSite(c.Name), r.catalog.NewSite(c.Machines)
	for index := range lan.Replicas {
		r.add(site, depots, scenario.Target{Role: scenario.Controller, Site: c.Name, Index: index}, func(n *node, p *world.Process) error {
			r.openCustody(n, p, c.Site, custody.Config{LAN: p.Net(), Blobs: p.Blobs()})
			_, err := cluster.New(cluster.Config{
				Loop: p, KV: p.KV(), Net: p.Net(), Depot: n.depot, Node: n.custody,
				Ground: r.scenario.Fleet.Ground.Node, Index: index, Machines: c.Machines, PatchFormat: patch.Version, Version: version,
			})
			return err
		})
	}
	for index := range c.Machines {
		apps := &runtime{run: r, cluster: c.Name, machine: index}
		r.add(site, depots, scenario.Target{Role: scenario.Machine, Site: c.Name, Index: index}, func(n *node, p *world.Process) error {
			n.runtime = apps
			apps.attach(p, n.depot)
			_, err := agent.New(agent.Config{
				Loop: p, KV: p.KV(), Net: p.Net(), Depot: n.depot, Cluster: c.Name, Machine: index,
				Runtimes: map[spec.Runtime]agent.Runtime{spec.Process: n.runtime},
			})
			return err
		})
	}
}

// openCustody starts a store-and-forward node. config has what its role adds.
func (r *run) openCustody(n *node, p *world.Process, site spec.Site, config custody.Config) ground.Keys {
	config.Self, config.Charter, config.Loop, config.KV = site.Node, r.charter, p, p.KV()
	site.KeyVersion += r.spareKeys
	own := keys.NewRing(r.authority.Private(site), r.charter)
	var trust ground.Keys = own
	if r.spareKeys == 0 { // otherwise a real signature may be of a retired key
		trust = ring{own, site.Node, &r.signatures}
	}
	config.Trust, config.DecodePlan = trust, r.decodePlan
	links := r.radio.Attach(p, link.Config{Self: site.Node, Ground: r.scenario.Fleet.Ground.Node, Plan: r.installed})
	n.tap = r.tap(site.Node, r.corrupted(site.Name, p, links))
	config.Links, config.Observe, config.ObserveSent = n.tap, n.tap.arrived, n.tap.sent
	n.custody = custody.New(config)
	return trust
}

// decodePlan gives all nodes one copy. A copy each grows with the square of the fleet.
func (f *fleet) decodePlan(data []byte) (plan *contact.Plan, err error) {
	if plan = f.plans[string(data)]; plan == nil {
		plan, err = contact.Decode(data)
		f.plans[string(data)] = plan
	}
	return plan, err
}

// load imports carried media on a controller.
func (n *node) load(cargo ground.Cargo, done func(error)) {
	n.depot.Import(cargo.Releases, func(err error) {
		for _, sealed := range cargo.Notices {
			err = errors.Join(err, n.custody.Inject(sealed))
		}
		n.host.Process().KV().Sync(func() { done(err) })
	})
}
