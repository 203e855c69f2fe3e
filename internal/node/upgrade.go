package node

import (
	"cmp"
	"context"

	"lodestar/internal/cluster"
	"lodestar/internal/depot/ondisk"
	"lodestar/internal/digest"
	"lodestar/internal/lan"
	"lodestar/internal/spec"
	"lodestar/internal/upgrade"
)

// allowUpgrades connects the keeper to a controller or an agent.
func (p *process) allowUpgrades(ctx context.Context, depot *ondisk.Depot) upgrade.Controllers {
	p.keeper.Node = upgrade.Node{
		Install: func(release digest.Sum, dir string) error { return depot.Install(release, dir, -1, -1) },
		Ready:   func() bool { return p.read().Ready },
		Stop:    p.fail,
		Speed:   cmp.Or(p.Clock.Speed, 1),
	}
	// A program that cannot use the links could never be replaced, so the first
	// controller to try one must hear a neighbour.
	go p.keeper.Prove(ctx, func() bool { return p.Peer() != lan.Replica(0) || p.read().heard })
	return upgrade.Controllers{Client: p.siteClient(), URL: p.contentURL}
}

// wantedProgram reads from a controller's log which program it should run.
func (p *process) wantedProgram(ctx context.Context, controller *cluster.Controller) (upgrade.Want, bool) {
	answer := make(chan *upgrade.Want, 1)
	p.loop.Post(func() {
		switch version, generation, ok := controller.Target(spec.SelfApp); {
		case !ok:
			answer <- nil
		case version == nil || version.Spec.Runtime != spec.Self:
			answer <- &upgrade.Want{Generation: generation}
		default:
			answer <- &upgrade.Want{Release: version.Release, Generation: generation, Spec: version.Spec}
		}
	})
	select {
	case want := <-answer:
		if want != nil {
			return *want, true
		}
	case <-ctx.Done():
	}
	return upgrade.Want{}, false
}
