package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"

	"lodestar/api"
	"lodestar/internal/cluster"
	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/datatag"
	"lodestar/internal/cluster/crew"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/lend"
	"lodestar/internal/content/media"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground"
	"lodestar/internal/ground/alerter"
	"lodestar/internal/ground/layers"
	"lodestar/internal/ground/server"
	"lodestar/internal/node/config"
	"lodestar/internal/node/follow"
	"lodestar/internal/node/program"
	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/disk/blobs"
	"lodestar/internal/platform/disk/filekv"
	"lodestar/internal/platform/footprint"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/upgrade"
)

func (p *process) startRelay(ctx context.Context) error {
	installed, err := config.ReadCharter(p.Dir)
	if err != nil {
		return err
	}
	kv, err := p.openKV(installed.Charter)
	if err != nil {
		return err
	}
	p.ring = p.members.openRing(p.secrets.Site, installed.Charter)
	const kvSpace = 4 << 20 // its ballast, its logs and its tables
	node, err := p.startCustody(installed.Charter, custody.Config{KV: kv, KVSpace: kvSpace})
	if err != nil {
		return err
	}
	if err := p.checkOwnSite(node, p.upgrader.HasGood()); err != nil {
		return err
	}
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	self, err := upgrade.NewRelay(p.loop, p.upgrader, node, depot, program.Version())
	if err != nil {
		return err
	}
	self.Keys = uint32(len(p.secrets.Site.Signing))
	self.Copy = p.copies.seen
	p.keepRelaysLogbook(kv, node)
	p.allowUpgrades(ctx, depot)
	follow.Relay(p.upgrader, self, node)
	return p.serveContent(http.NotFoundHandler())
}

// openReplica opens what a ground replica and a controller both need.
func (p *process) openReplica(ctx context.Context) (installed config.CharterFile, parts custody.Config, err error) {
	if installed, err = config.ReadCharter(p.Dir); err != nil {
		return installed, parts, err
	}
	if parts.KV, err = p.openKV(installed.Charter); err != nil {
		return installed, parts, err
	}
	p.ring = p.members.openRing(p.secrets.Site, installed.Charter)
	p.takeAddedStandby(installed.Charter, parts.KV)
	parts.LAN, err = p.joinSite(ctx)
	return installed, parts, err
}

func (p *process) startGround(ctx context.Context) error {
	cores.Oversubscribe()
	installed, parts, member, err := p.openGround(ctx)
	if err != nil {
		return err
	}
	place, holds := member.Place()
	if !holds {
		return p.standByGround(ctx, member)
	}
	if err := checkFleet(p.upgrader, parts.KV); err != nil {
		return err
	}
	settings := p.depotConfig()
	settings.Machines = formerHolders
	depot, err := ondisk.OpenGround(settings)
	if err != nil {
		return err
	}
	p.closeLater(depot)
	depot.CopyUploadsEarly()
	parts.Patches = depot
	node, err := p.startCustody(installed.Charter, parts)
	if err != nil {
		return err
	}
	files, err := blobs.Open(p.dataPath("fetched"), p.loop)
	if err != nil {
		return err
	}
	group, peers := p.group(ctx), server.Peers{Client: p.siteClient(), Locate: func() []string { return slices.Delete(p.holderURLs(), place, place+1) }}
	uploaders := &server.Uploaders{Peers: peers, Dir: p.dataPath("archives")}
	read := layers.Memory{Dir: p.dataPath("layers"), Client: peers.Client, Peers: peers.Locate}
	heaplimit.Allow(garbageAtLoad)
	g, err := ground.New(ground.Config{
		Loop: p.loop, KV: parts.KV, Net: parts.LAN, Index: place, Depot: depot, Files: files, Node: node, Annex: p.openAnnex(ctx, depot.Room().Size),
		Open: depot.Files, Layers: read, Crates: depot.Source(), Uploaded: uploaders.Uploaded, Built: uploaders.Built, History: installed.History,
		Seating: member, URL: operatorsURL, Identify: func(address spec.Address) (int, error) { return p.identify(ctx, address) },
		Keys: p.ring, Fleet: installed.Fleet, AdminToken: p.secrets.AdminToken,
		Layouts: installed.Layouts, Common: wire.Encode(config.Common{MetricsToken: p.secrets.MetricsToken, Clock: p.Clock}),
		Version: program.Version(), CheckPeers: checkGround(ctx, p, group), MostEntries: release.EntriesWithin(footprint.Memory(), release.GroundBytesPerEntry),
		Accounts: func() []api.Replica { return alerter.Accounts(ctx, peers.Client, peers.Locate()) },
	})
	if err != nil {
		return err
	}
	p.probes = append(p.probes, func(r *reading) {
		health := g.Health()
		if health.NoLogbooks {
			r.backlog = health.Describe()
		} else if lacks := health.Lacks(); lacks != "" {
			r.backlog = lacks + " have yet to be copied here"
		}
		r.gauge("disk_free_bytes", "What is free on the disk that holds the releases.", float64(health.DiskFree))
		r.gauge("disk_size_bytes", "The size of that disk.", float64(health.DiskSize))
		r.gauge("disk_short", "Whether little is free beyond what is held back for urgent deploys.", oneIf(health.Short))
		r.addReplica(g.Replica())
		r.addLoad(g.Load())
		r.addLogbooks(g.LogbookUse())
		r.addDepot(depot)
	})
	p.fleetProbe = fleetProbe(g)
	alerts := alerter.Alerter{Loop: p.loop, Ground: g, Log: p.log}
	go p.allowGarbage(ctx, g)
	go alerts.Run(ctx)
	// This keeps the depot's connections open, which saves a distant replica two round trips.
	go alerts.Compare(ctx, settings.Client, peers.Locate)
	p.onCopy = func(peer lan.Peer, host string) { g.NoteCopy(peer.Index, host) }
	p.allowUpgrades(ctx, depot.Depot)
	follow.Ground(p.upgrader, place, group, g, depot, program.Version())
	exchange, routes := media.Exchange{Loop: p.loop, Node: node, KV: parts.KV}, http.NewServeMux()
	routes.Handle("GET "+upgrade.StatusPath, p.upgrader)
	routes.Handle("/content/", depot.Handler())
	routes.Handle("GET "+media.NoticesPath, exchange)
	routes.Handle("GET "+alerter.AccountPath, alerts)
	routes.Handle("PUT "+layers.Path, forReplicas(read))
	gather := func(ctx context.Context, site string) (media.Label, error) {
		return media.Gather(ctx, p.siteClient(), p.holderURLs(), site)
	}
	return p.serveAPI(server.Config{
		Loop: p.loop, Ground: g, Uploads: depot.Uploads(), Receive: depot.Receive, Layers: layers.Finder{Open: depot.Files, Memory: read},
		Media: server.Media{Gather: gather, Inject: exchange.Inject, Load: depot.Load, Releases: depot.Source(), Unseal: p.ring.Unseal, Unload: depot.Unload},
		Peers: peers, Uploaders: uploaders, CheckPass: p.secrets.Site.CheckPass,
	}, routes)
}

func (p *process) startController(ctx context.Context) error {
	installed, parts, err := p.openReplica(ctx)
	if err != nil {
		return err
	}
	var hosted *hostedAgent
	if p.Agent {
		if hosted, parts.LAN, err = p.hostAgent(ctx, parts.LAN); err != nil {
			return err
		}
	}
	member, err := site.Join(site.MemberConfig{
		Loop: p.loop, KV: parts.KV, Net: parts.LAN, Number: p.Index, Count: len(p.Replicas), Life: life(), Keys: uint32(len(p.secrets.Site.Signing)),
		MostEntries: release.EntriesWithin(footprint.Memory(), release.ControllerBytesPerEntry),
		Restart:     func() { p.fail(upgrade.ErrRestart) }, OnSite: func(_ known.Site, seats known.Seats) { p.setVoters(seats) },
	})
	if err != nil {
		return err
	}
	place, votes := member.Place()
	if !votes {
		return p.standBy(ctx, member, hosted, parts)
	}
	parts.LAN = member.Net()
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	if parts.Blobs, err = blobs.Open(p.dataPath("blobs"), p.loop); err != nil {
		return err
	}
	node, err := p.startCustody(installed.Charter, parts)
	if err != nil {
		return err
	}
	if err := p.checkOwnSite(node, cluster.HasGoodUpgrade(parts.KV)); err != nil {
		return err
	}
	crates := p.newCrateDepot(depot)
	controller, err := cluster.New(cluster.Config{
		Loop: p.loop, KV: parts.KV, Member: member, Depot: ondisk.ForController(depot), Stored: depot.Stored, Node: node, Crates: crates.store(), Blobs: parts.Blobs, HostsAgent: hosted != nil,
		Ground: installed.Charter.Ground().Node, Machines: p.MachineCount, Unseal: p.ring.Unseal, CheckSigned: p.ring.CheckSigned, PatchFormat: patch.Version,
		Version: program.Version(), OldPackage: p.upgrader.OldPackage, Cores: cores.Count(), Listening: len(p.Machines),
	})
	if err != nil {
		return err
	}
	resize := func(charter message.Charter) {
		self, _ := charter.Member(p.secrets.Site.Node)
		controller.SetLevel(self.Level)
		controller.Resize(charter.Version, self.Machines)
	}
	resize(node.Charter())
	source := fmt.Sprint("controller/", p.Index)
	p.warnings.into(source, controller.Note)
	if hosted == nil {
		p.sampleSelf(p.newGauge(source), controller.Sample)
	}
	p.onCopy = controller.NoteCopy
	p.onCharter = append(p.onCharter, resize)
	p.probes = append(p.probes, func(r *reading) {
		r.addReplica(controller.Replica())
		r.addBacklog(controller.Backlog())
	})
	exchange := media.Exchange{Loop: p.loop, Node: node, KV: parts.KV}
	inbox := media.Inbox{Data: p.Data, Depot: depot, Unseal: p.ring.Unseal, Inject: exchange.Inject, Log: p.log}
	go inbox.Run(ctx)
	p.allowUpgrades(ctx, depot)
	follow.Controller(p.upgrader, place, p.group(ctx), controller)
	if hosted != nil {
		if err := hosted.start(ctx, agentSeams{store: depot, depot: controller.SharedDepot(), passive: true}); err != nil {
			return err
		}
	}
	routes := http.NewServeMux()
	routes.Handle("GET "+upgrade.StatusPath, p.upgrader)
	routes.Handle("/content/", depot.Handler())
	routes.Handle("GET "+media.NoticesPath, forReplicas(exchange))
	routes.Handle("POST "+media.InboxPath, forReplicas(inbox))
	routes.Handle(cratesPath+"/", crates)
	routes.Handle("POST "+media.CratesPath, forReplicas(p.exportCrates(controller, crates)))
	routes.Handle("POST "+crew.VacancyPath, crew.Vacancies(p.loop, controller, p.members.Roll))
	routes.Handle(crew.Prefix, crew.Handler(p.loop, controller))
	return p.serveContent(routes)
}

// keeperReserve lets a machine with a full disk record a rollback.
const keeperReserve = 1 << 20

func (p *process) startAgent(ctx context.Context) error {
	// The machine's cores are its apps'. Beyond four, it leaves them a quarter even while it lays a release out.
	all := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(all, max(4, all*3/4), 8))
	if err := p.claimData(p.whoseInstances); err != nil {
		return err
	}
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.allowUpgrades(ctx, depot)
	site, err := p.joinSite(ctx)
	if err != nil {
		return err
	}
	return p.runAgent(ctx, agentSeams{net: site, store: depot, depot: depot})
}

func (p *process) runAgent(ctx context.Context, seams agentSeams) error {
	depot := seams.store
	kv, err := filekv.Open(p.loop, p.dataPath("kv"))
	if err != nil {
		return err
	}
	self, err := upgrade.NewRuntime(p.upgrader, p.group(ctx))
	if err != nil {
		return err
	}
	self.Passive = seams.passive
	if err := noteEarlierRestored(p); err != nil {
		p.log.Error("this disk has been put back from a copy, and its apps' data could not be marked as old", "error", err)
	}
	keeperKV, err := filekv.Open(p.loop, p.dataPath("known"))
	if err != nil {
		return err
	}
	keeperKV.Reserve(keeperReserve)
	parts := agent.Config{
		Loop: p.loop, KV: kv, Known: keeperKV, AskMachines: p.askMachines(ctx), OnVoters: p.setVoters, Freezes: countFreezes(ctx), Net: seams.net, Depot: seams.depot, Alone: p.Alone(), Cluster: p.Site, Machine: p.Index,
		OnLevel: p.outermost().keepLevel, Host: p.reachedAt, Runtimes: map[spec.Runtime]agent.Runtime{spec.Self: self}, Architecture: spec.ArchitectureNamed(runtime.GOARCH),
		MostEntries: release.EntriesWithin(footprint.Memory(), release.AgentBytesPerEntry),
	}
	parts.Hosted = p.within != nil
	parts.Upgraded, parts.Machines = !p.upgrader.Running().Release.IsZero(), p.MachineCount
	if err := p.addRuntimes(ctx, &parts, depot); err != nil {
		return err
	}
	owner := p.secrets.Owner
	if parts.Tags, err = datatag.Open(p.loop, p.dataPath(appsDir), fmt.Sprintf("%x %v %s", owner.Fleet, owner.Node, owner.Site)); err != nil {
		return err
	}
	if err := p.checkOrigin(&parts); err != nil {
		return err
	}
	if parts.Logbook, err = filekv.Open(p.loop, p.dataPath("logbook")); err != nil {
		return err
	}
	a, err := agent.New(parts)
	if err != nil {
		return err
	}
	if p.within == nil {
		p.warnings.into("", a.Note)
	}
	if err := followAddresses(ctx, func(addresses []string) { p.loop.Post(func() { a.SetAddresses(addresses) }) }); err != nil {
		p.log.Warn("cannot follow this machine's addresses, so any host may answer a datagram for its apps", "error", err)
	}
	self.Cleared, p.outermost().leave = a.Cleared, a.Leave
	p.probes = append(p.probes, func(r *reading) { r.addAgent(a) })
	go footprint.ShrinkWhenIdle(ctx)
	routes := http.NewServeMux()
	routes.Handle("/", depot.Handler())
	routes.Handle(lend.Path, forReplicas(lend.NewLender(parts.Labels)))
	return p.serveContent(p.withKnown(a, routes))
}

// reachedAt is the host at which other machines reach an agent's apps. Its own name comes last, since they may not resolve that, or share it.
func (p *process) reachedAt() string {
	if p.Index < len(p.Machines) {
		return p.Machines[p.Index].Host
	}
	if p.within != nil && p.Index < len(p.Replicas) { // its computer is a controller's too
		if host := p.Replicas[p.Index].Host; host != "" && !net.ParseIP(host).IsUnspecified() {
			return host
		}
	}
	if source := p.outermost().source.last.Load(); source != nil {
		return *source
	}
	name, _ := os.Hostname() // it fails on no running system
	return name
}

// openDepot opens any node's but the ground's.
func (p *process) openDepot() (*ondisk.Depot, error) {
	depot, err := ondisk.Open(p.depotConfig())
	if err != nil {
		return nil, err
	}
	p.closeLater(depot)
	p.probes = append(p.probes, func(r *reading) { r.addDepot(depot) })
	return depot, nil
}
