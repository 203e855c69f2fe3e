package node

import (
	"context"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/crew"
	"lodestar/internal/node/follow"
)

// standBy runs a controller that holds no place. It only keeps its program that of the cluster.
func (p *process) standBy(ctx context.Context, member *cluster.Member) error {
	depot, err := p.openDepot()
	if err != nil {
		return err
	}
	p.allowUpgrades(ctx, depot)
	follow.Standby(p.upgrader, member, depot)
	return p.serveContent(crew.Standby())
}
