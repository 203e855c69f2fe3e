package node

import (
	"context"
	"time"

	"lodestar/internal/ground"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/wait"
)

const (
	// These are about what a leader holds for each: a pair's records and demand, and a site's contacts, notices and bookings.
	garbageAPair, garbageACluster = 3 << 10, 256 << 10
	// mostGarbage keeps the largest fleet near 16 GB. Its collections then take about a core during a release to all.
	mostGarbage = 4 << 30
	// garbageAtLoad is allowed until the ledger's size is known.
	garbageAtLoad = 1 << 30
)

// allowGarbage keeps the collector's allowance in step with the ledger.
func (p *process) allowGarbage(ctx context.Context, g *ground.Ground) {
	for more := true; more; more = wait.For(ctx, 10*time.Second) {
		load, _ := loop.Ask(ctx, p.loop, func(done func(ground.Load, error)) { done(g.Load(), nil) })
		heaplimit.Allow(min(uint64(load.Pairs)*garbageAPair+uint64(load.Clusters)*garbageACluster, mostGarbage))
	}
}
