package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"runtime"

	"lodestar/internal/agent"
	"lodestar/internal/cluster"
	"lodestar/internal/cluster/crew"
	"lodestar/internal/cluster/intake"
	"lodestar/internal/config"
	"lodestar/internal/console"
	"lodestar/internal/depot/ondisk"
	"lodestar/internal/disk/filekv"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground"
	"lodestar/internal/ground/server"
	"lodestar/internal/media"
	"lodestar/internal/message"
	"lodestar/internal/patch"
	"lodestar/internal/spec"
	"lodestar/internal/upgrade"
)

func (p *process) startRelay(ctx context.Context) error {
	roster, err := config.ReadRoster(p.Dir)
	if err != nil {
		return err
	}
	kv, err := p.openKV()
	if err != nil {
		return err
	}
	node, err := p.startCustody(roster.Charter, custody.Config{KV: kv})
	if err != nil {
		return err
	}
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	self, err := upgrade.NewRelay(p.loop, p.keeper, node, depot, Version())
	if err != nil {
		return err
	}
	self.Needed = intake.New(p.loop, node, self, func() {}).Needed
	self.Step() // before the first stock is taken, and the first piece
	p.allowUpgrades(ctx, depot)
	go p.keeper.Follow(ctx, 0, nil, func() (upgrade.Want, bool) { return onLoop(ctx, p, self.Step) })
	return nil
}

// openReplica opens what a ground replica and a controller both need.
func (p *process) openReplica(ctx context.Context) (roster config.Roster, parts custody.Config, err error) {
	if roster, err = config.ReadRoster(p.Dir); err != nil {
		return roster, parts, err
	}
	if parts.KV, err = p.openKV(); err != nil {
		return roster, parts, err
	}
	parts.LAN, err = p.joinSite(ctx)
	return roster, parts, err
}

func (p *process) startGround(ctx context.Context) error {
	roster, parts, err := p.openReplica(ctx)
	if err != nil {
		return err
	}
	depot, err := ondisk.OpenGround(p.depotConfig())
	if err != nil {
		return err
	}
	p.closeLater(depot)
	parts.Patches = depot
	node, err := p.startCustody(roster.Charter, parts)
	if err != nil {
		return err
	}
	group := p.group()
	g, err := ground.New(ground.Config{
		Loop: p.loop, KV: parts.KV, Net: parts.LAN, Index: p.Index, Depot: depot, Node: node,
		Keys: p.ring, Fleet: roster.Fleet, AdminToken: p.secrets.AdminToken,
		Version: Version(), CheckPeers: func() error { return group.Check(ctx) },
	})
	if err != nil {
		return err
	}
	p.probes = append(p.probes, func(r *reading) {
		if lacking := g.Health().Lacking; lacking > 0 {
			r.backlog = fmt.Sprintf("%d releases have yet to be copied here", lacking)
		}
		r.addReplica(g.Replica())
		r.addDepot(depot)
	})
	p.allowUpgrades(ctx, depot.Depot)
	go p.keeper.Follow(ctx, p.Index, group, func() (upgrade.Want, bool) { return p.groundProgram(ctx, g, depot.Depot, group) })
	desk, routes := media.Desk{Loop: p.loop, Node: node, KV: parts.KV}, http.NewServeMux()
	routes.Handle("GET "+upgrade.StatusPath, p.keeper)
	routes.Handle("/content/", depot.Handler())
	routes.Handle("GET "+media.NoticesPath, desk)
	if err := p.serveContent(routes); err != nil {
		return err
	}
	gather := func(ctx context.Context, site string) (media.Label, error) {
		return media.Gather(ctx, p.siteClient(), p.ReplicaURLs(), site)
	}
	// Operators prove themselves by token, not by certificate.
	public := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: p.tls.Certificates, NextProtos: []string{"h2", "http/1.1"}}
	return p.serve(p.Listen.Plus(config.APIPort), public, console.Handler(server.New(server.Config{
		Loop: p.loop, Ground: g, Uploads: depot.Uploads(), Receive: depot.Receive,
		Media: server.Media{Gather: gather, Inject: desk.Inject, Load: depot.Load},
	})))
}

func (p *process) startController(ctx context.Context) error {
	roster, parts, err := p.openReplica(ctx)
	if err != nil {
		return err
	}
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	node, err := p.startCustody(roster.Charter, parts)
	if err != nil {
		return err
	}
	controller, err := cluster.New(cluster.Config{
		Loop: p.loop, KV: parts.KV, Net: parts.LAN, Index: p.Index, Depot: depot, Node: node,
		Ground: roster.Charter.Ground().Node, Machines: p.MachineCount, Unseal: p.ring.Unseal, PatchFormat: patch.Version, Version: Version(),
	})
	if err != nil {
		return err
	}
	resize := func(charter message.Charter) {
		self, _ := charter.Member(p.secrets.Site.Node)
		controller.Resize(charter.Version, self.Machines)
	}
	resize(node.Charter())
	p.onCharter = append(p.onCharter, resize)
	p.probes = append(p.probes, func(r *reading) { r.addReplica(controller.Replica()) })
	desk := media.Desk{Loop: p.loop, Node: node, KV: parts.KV}
	go media.Inbox{Data: p.Data, Depot: depot, Inject: desk.Inject, Log: p.log}.Run(ctx)
	p.allowUpgrades(ctx, depot)
	go p.keeper.Follow(ctx, p.Index, p.group(), func() (upgrade.Want, bool) {
		return onLoop(ctx, p, func() (upgrade.Want, bool) { return clusterProgram(controller) })
	})
	routes := http.NewServeMux()
	routes.Handle("GET "+upgrade.StatusPath, p.keeper)
	routes.Handle("/content/", depot.Handler())
	routes.Handle("GET "+media.NoticesPath, desk)
	routes.Handle(crew.Prefix, crew.Handler(p.loop, controller))
	return p.serveContent(routes)
}

func (p *process) startAgent(ctx context.Context) error {
	// The machine's cores are its apps'.
	runtime.GOMAXPROCS(min(4, runtime.GOMAXPROCS(0)))
	kv, err := filekv.Open(p.loop, p.dataPath("kv"))
	if err != nil {
		return err
	}
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.allowUpgrades(ctx, depot)
	self, err := upgrade.NewRuntime(ctx, p.loop, p.keeper, p.group())
	if err != nil {
		return err
	}
	site, err := p.joinSite(ctx)
	if err != nil {
		return err
	}
	parts := agent.Config{
		Loop: p.loop, KV: kv, Net: site, Depot: depot, Cluster: p.Site, Machine: p.Index,
		Host: p.reachedAt(), Runtimes: map[spec.Runtime]agent.Runtime{spec.Self: self},
	}
	if err := p.addRuntimes(ctx, &parts, depot); err != nil {
		return err
	}
	a, err := agent.New(parts)
	if err != nil {
		return err
	}
	p.probes = append(p.probes, func(r *reading) { r.addAgent(a) })
	go shrinkWhenIdle(ctx)
	return p.serveContent(depot.Handler())
}

// reachedAt is the name by which other machines reach an agent's apps.
func (p *process) reachedAt() string {
	if p.Index < len(p.Machines) {
		return p.Machines[p.Index].Host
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
