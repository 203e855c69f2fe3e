package sim

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/share"
	"lodestar/internal/ground"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/seating"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

// version is as long as a real build's, since reports carry it.
const version = "v0.0.0-20300101000000-lab1"

// fleet is a scenario's nodes, and the world that they run in.
type fleet struct {
	world      *world.World
	scenario   *scenario.Scenario
	catalog    *simdepot.Catalog
	workshop   *Workshop
	radio      *emulator.Radio
	links      *contact.Plan // the scenario's, with its bearers
	authority  keys.Authority
	charter    message.Charter
	shares     *share.Atlas // the charter's
	signatures *signatures
	asWide     bool
	vouchings  int
	spareKeys  uint32 // installed at every site, for rotations
	nodes      map[scenario.Target]*node
	lans       map[string]siteLAN                // by cluster
	plans      *sync.Map                         // of *contact.Plan, by the hash of its wire form
	purged     map[string]bool                   // the apps that an op purges
	shippers   map[string][]*shipper             // by cluster
	retirees   map[scenario.Target]time.Duration // until when each machine may have been retired
	random     *rand.Rand                        // the operators'
	regions    *Regions
	// seating is the latest that any of the ground's computers has taken up.
	seating seating.Seating
}

// siteLAN is where a cluster's further machines are plugged in.
type siteLAN struct {
	site   *world.Site
	depots *simdepot.Site
}

// node is a host, and the parts of its latest process that the lab touches.
type node struct {
	host       *world.Host
	depot      *simdepot.Depot
	spares     depot.Depot // a standby's view of it
	custody    *custody.Node
	ring       *keys.Ring
	tap        *tap
	putBack    bool // until its agent has next started
	ground     *ground.Ground
	seating    *seating.Member
	controller *cluster.Controller
	member     *site.Member
	voters     known.Seats           // as far as it knows
	adopted    func(message.Charter) // if set, it is told of each new charter
	agent      *agent.Agent
	reader     *reader
	runtime    *runtime
	crates     []*simdepot.Crates // its controller's, and its agent's
	folders    *folders
	// target is zero for a copy, and upgrader nil in a run with no upgrades.
	target scenario.Target
	// controllers counts its cluster's, as its configuration has them.
	controllers int
	upgrader    *upgrade.Upgrader
}

func (n *node) setVoters(voters known.Seats) { n.voters = voters }

func newFleet(w *world.World, s *scenario.Scenario, installed *contact.Plan, seed uint64) *fleet {
	authority := keys.SeededAuthority(seed)
	charter := authority.Charter(s.Fleet, installed.Encode())
	return &fleet{
		world: w, scenario: s, links: s.Plan.WithBearers(charter.Bearers()), radio: emulator.NewRadio(w, s.Plan, s.Weather),
		authority: authority, charter: charter, shares: share.NewAtlas(charter, installed),
		signatures: &signatures{seed: maphash.MakeSeed(), made: map[signed]struct{}{}}, purged: purgedApps(s),
		nodes: map[scenario.Target]*node{}, lans: map[string]siteLAN{}, shippers: map[string][]*shipper{}, retirees: map[scenario.Target]time.Duration{}, plans: &sync.Map{}, random: w.NewRand("operators"),
	}
}

// build adds every node, and starts it.
func (r *run) build() {
	fleet := r.scenario.Fleet
	r.addGround(fleet.Ground)
	for _, relay := range fleet.Relays {
		r.at(relay.Name).addRelay(relay)
	}
	for _, c := range fleet.Clusters {
		r.at(c.Name).addCluster(c)
	}
}

func (r *run) addRelay(relay spec.Relay) {
	target := scenario.Target{Role: scenario.Relay, Site: relay.Name}
	n := &node{target: target}
	n.host = r.world.NewHost(target.String(), func(p *world.Process) {
		r.openDisk(n, p)
		r.openCustody(n, p, relay.Site, custody.Config{Blobs: r.storage[relay.Name].open(p)})
		r.upgradeRelay(n, p)
	})
	r.nodes[target], r.storage[relay.Name] = n, &weighedBlobs{}
	n.host.Start()
}

// mustStart takes a boot's result. One that fails is a bug.
func mustStart(err error) {
	if err != nil {
		panic(fmt.Sprintf("starting: %v", err))
	}
}

func (f *fleet) relay(name string) *node {
	return f.nodes[scenario.Target{Role: scenario.Relay, Site: name}]
}

// add puts a node on a LAN and starts it.
func (r *run) add(site *world.Site, depots *simdepot.Site, target scenario.Target, boot func(*node, *world.Process) error) {
	n, peer := &node{target: target, controllers: r.controllers(target.Site)}, lan.Peer{Machine: target.Role == scenario.Machine, Index: target.Index}
	founding := !peer.Machine && peer.Index < lan.Places(n.controllers) && r.grown[target.Site] == 0
	n.host = site.AddNamed(target.String(), peer, func(p *world.Process) {
		if founding && n.alone() {
			replica.InitAlone(p.KV())
		} else if founding {
			replica.Init(p.KV())
		}
		founding = false
		r.openDisk(n, p)
		n.depot = depots.Open(p, peer)
		mustStart(boot(n, p))
	})
	r.nodes[target] = n
	if r.scenario.Combined(target) {
		site.Plug(n.host, lan.Machine(target.Index))
		n.runtime, r.nodes[machineOf(target.Site, target.Index)] = &runtime{run: r, cluster: target.Site, machine: target.Index}, n
	}
	n.host.Start()
}

func (r *run) addGround(self spec.Site) {
	site, depots := r.world.NewSite(self.Name), r.catalog.NewSite(0)
	r.addBuilders(depots)
	for index := range r.groundComputers() {
		r.add(site, depots, scenario.Target{Role: scenario.Ground, Index: index}, func(n *node, p *world.Process) (err error) {
			n.depot.KeepAWhile()
			r.loadBackup(n, p, index)
			net, place := r.seat(n, p)
			if place < 0 {
				return nil
			}
			trust := r.openCustody(n, p, self, custody.Config{LAN: net, Patches: n.depot})
			wide := 0
			if r.asWide {
				wide = 1
			}
			n.ground, err = ground.New(ground.Config{
				Loop: p, KV: p.KV(), Net: net, Index: place, Seating: n.seating, Depot: n.depot, Files: p.Blobs(), Crates: &r.catalog.Shelf, Node: n.custody, Keys: trust,
				Fleet: r.scenario.Fleet, AdminToken: digest.Of([]byte(r.authority.AdminToken())), Wide: wide,
			})
			if err == nil {
				n.reader = r.newReader(p, n.ground, place)
				r.upgradeGround(n, p)
			}
			return err
		})
	}
}

func (r *run) addCluster(c spec.Cluster) {
	r.lans[c.Name] = siteLAN{r.world.NewSite(c.Name), r.catalog.NewSite(c.Machines)}
	r.addControllers(c, 0)
	r.addMachines(c.Name, min(r.scenario.Small[c.Name], c.Machines), c.Machines)
}

// addControllers starts a cluster's, from first on.
func (r *run) addControllers(c spec.Cluster, first int) {
	for index := first; index < r.controllers(c.Name); index++ {
		r.add(r.lans[c.Name].site, r.lans[c.Name].depots, scenario.Target{Role: scenario.Controller, Site: c.Name, Index: index}, func(n *node, p *world.Process) error {
			if n.runtime != nil {
				return r.bootCombined(n, p, c, index)
			}
			return r.bootController(n, p, p.Net(), c, index)
		})
	}
}

// controllers counts a cluster's, with its standbys.
func (r *run) controllers(cluster string) int {
	if r.grown[cluster] > 0 {
		return lan.Replicas
	}
	return r.scenario.Controllers(cluster)
}

func (r *run) bootController(n *node, p *world.Process, net lan.Net, c spec.Cluster, index int) (err error) {
	n.controller, n.adopted = nil, func(charter message.Charter) {
		if self, _ := charter.Member(c.Node); n.controller != nil {
			n.controller.SetLevel(self.Level)
			n.controller.Resize(charter.Version, self.Machines)
		}
	}
	restart := func() {
		r.witnessSeating(n, c.Name, index)
		r.world.After(0, func() {
			if p.Host().Process() == p {
				p.Host().Kill()
				p.Host().Start()
			}
		})
	}
	member, err := site.Join(site.MemberConfig{
		Loop: p, KV: p.KV(), Net: net, Number: index, Count: n.controllers, Restart: restart,
		OnSite: func(site known.Site, seats known.Seats) {
			n.setVoters(seats)
			r.witnessRosters(n, c.Name, index, site.Rosters)
			r.witnessVoters(n, c.Name, index, seats)
		},
	})
	if err != nil {
		return err
	}
	n.member = member
	_, crates := r.openCrates(n, p, lan.Replica(index))
	if _, votes := member.Place(); !votes {
		n.tap, n.spares = &tap{}, member.KeepSpares(n.depot, n.runtime != nil)
		outbox.NewStandby(p, p.KV(), net, crates)
		r.upgradeController(n, p, member)
		return nil
	}
	trust := r.openCustody(n, p, c.Site, custody.Config{LAN: member.Net(), Blobs: p.Blobs()})
	n.controller, err = cluster.New(cluster.Config{
		Crates: crates, Blobs: p.Blobs(), HostsAgent: n.runtime != nil,
		Loop: p, KV: p.KV(), Member: member, Depot: n.depot, Node: n.custody, Unseal: trust.Unseal, CheckSigned: trust.CheckSigned,
		Ground: r.scenario.Fleet.Ground.Node, Machines: c.Machines, KeptEntries: r.keptEntries, PatchFormat: patch.Version, Version: version,
		Cores: r.scenario.Computers.ControllerCores, Listening: spec.MaxMachines,
	})
	n.adopted(n.custody.Charter())
	if r.scenario.Samples && n.runtime == nil && err == nil {
		newGauge(p, fmt.Sprint("controller/", n.target.Index)).sample(p, n.controller.Sample)
	}
	r.upgradeController(n, p, member)
	return err
}

// addMachines starts a cluster's machines from first until end.
func (r *run) addMachines(cluster string, first, end int) {
	for index := first; index < end; index++ {
		apps := &runtime{run: r, cluster: cluster, machine: index}
		r.add(r.lans[cluster].site, r.lans[cluster].depots, scenario.Target{Role: scenario.Machine, Site: cluster, Index: index}, func(n *node, p *world.Process) error {
			n.runtime = apps
			r.bootProgram(n, p, -1, nil)
			return r.bootAgent(n, p, agent.Config{KV: p.KV(), Net: p.Net(), Depot: n.depot})
		})
	}
}

// bootAgent takes a config with the agent's KV, Net and Depot.
func (r *run) bootAgent(n *node, p *world.Process, config agent.Config) (err error) {
	apps := n.runtime
	apps.attach(p, n.depot)
	if n.putBack {
		tags, _ := apps.All()
		for _, name := range agent.PutBackTags(tags) {
			apps.Set(name, uint64(p.Now().UnixNano()))
		}
		n.putBack = false
	}
	if r.scenario.Samples {
		config.Measure = newGauge(p, lan.Machine(apps.machine).String()).read
	}
	config.Loop, config.Known, config.Tags, config.Freezes = p, p.Volume(knownVolume), apps, n.host.Freezes
	config.Cluster, config.Machine, config.Alone, config.OnVoters = apps.cluster, apps.machine, n.alone(), n.setVoters
	config.Files, config.Runtimes = cmp.Or(r.files, agent.DataFiles(dataFiles{r, p})), map[spec.Runtime]agent.Runtime{spec.Process: apps}
	config.Machines = r.scenario.Cluster(apps.cluster).Machines
	r.upgradeAgent(n, config.Runtimes)
	if r.commanded {
		apps.equip(&config)
		n.depot.Labels = config.Labels
	}
	n.folders = &folders{run: r, cluster: apps.cluster, process: p, watchers: map[message.Box]func(){}}
	n.folders.crates, config.Crates = r.openCrates(n, p, lan.Machine(apps.machine))
	config.Boxes, apps.folders = n.folders, n.folders
	if n.agent, err = agent.New(config); err == nil {
		r.reopenOutboxes(n)
	}
	return err
}

// openCustody starts a store-and-forward node. config has what its role adds.
func (r *run) openCustody(n *node, p *world.Process, site spec.Site, config custody.Config) ring {
	installed, plan := r.shares.Share(site.Node)
	config.Self, config.Charter, config.Loop, config.KV = site.Node, installed, p, p.KV()
	site.KeyVersion += r.spareKeys
	if r.asWide {
		config.Bounds.Joined, config.Bounds.Crowded = 1, 1
	}
	trust := ring{self: site.Node, adopted: n.adopted, stolen: &r.upgrades.stolen}
	trust.signatures, trust.rotates = r.signatures, r.spareKeys > 0 || r.locksmith != nil
	var links link.Links = r.radio.Attach(p, link.Config{Self: site.Node, Ground: r.scenario.Fleet.Ground.Node, Plan: plan})
	if r.locksmith == nil {
		trust.Ring = keys.NewRing(r.authority.Private(site), installed)
	} else {
		trust.Ring = r.locksmith.open(n.target, r.authority.Private(site), installed)
		config.Ring, links = trust.Ring, keyed(links, trust.Ring, p.Elapsed)
	}
	config.Trust, config.DecodePlan, n.ring = trust, r.decodePlan, trust.Ring
	n.tap = r.tap(p, site.Node, r.corrupted(site.Name, p, links))
	config.Links, config.Observe, config.ObserveSent = n.tap, n.tap.arrived, n.tap.sent
	n.custody = custody.New(config)
	return trust
}

// decodePlan gives a site's replicas, and a backbone's relays, one copy.
func (f *fleet) decodePlan(data []byte) (*contact.Plan, error) {
	key := digest.Of(data)
	if known, ok := f.plans.Load(key); ok {
		return known.(*contact.Plan), nil
	}
	plan, err := contact.Decode(data)
	if err == nil {
		f.plans.Store(key, plan)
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
