package node

import (
	"context"
	"slices"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/media"
	"lodestar/internal/node/follow"
)

// standBy runs a controller that holds no place. It keeps its program that of the cluster, and passes on carried media.
func (p *process) standBy(ctx context.Context, member *site.Member) error {
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.allowUpgrades(ctx, depot)
	follow.Standby(p.upgrader, member, depot)
	go media.Forwarder{Data: p.Data, Client: p.siteClient(), URLs: slices.Delete(p.ReplicaURLs(), p.Index, p.Index+1), Log: p.log}.Run(ctx)
	return p.serveContent(crew.Standby())
}
