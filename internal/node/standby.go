package node

import (
	"context"
	"slices"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/cluster/outbox"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/media"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/node/follow"
)

// standBy runs a controller that holds no place. It keeps its program that of the cluster, and passes on carried media.
func (p *process) standBy(ctx context.Context, member *site.Member, hosted *hostedAgent, parts custody.Config) error {
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.allowUpgrades(ctx, depot)
	crates := outbox.NewStandby(p.loop, parts.KV, parts.LAN, p.newCrateDepot(depot).store())
	p.probes = append(p.probes, func(r *reading) { r.addBacklog(crates.Backlog()) })
	if spares := member.KeepSpares(depot, hosted != nil); hosted == nil {
		follow.Standby(p.upgrader, member, spares)
	} else if err := hosted.start(ctx, agentSeams{store: depot, depot: spares}); err != nil { // it upgrades the process in its turn
		return err
	}
	if hosted != nil {
		follow.Hosted(member)
	}
	others := slices.Delete(p.ReplicaURLs(), p.Index, p.Index+1)
	for _, url := range others {
		go p.copyCharters(ctx, url)
	}
	go media.Forwarder{Data: p.Data, Client: p.siteClient(), URLs: others, Log: p.log}.Run(ctx)
	return p.serveContent(crew.Standby(p.loop, member))
}
