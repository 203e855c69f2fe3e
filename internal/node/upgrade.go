package node

import (
	"cmp"
	"context"
	"slices"

	"lodestar/internal/cluster"
	"lodestar/internal/config"
	"lodestar/internal/depot/ondisk"
	"lodestar/internal/digest"
	"lodestar/internal/ground"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/spec"
	"lodestar/internal/upgrade"
)

// allowUpgrades connects the keeper to the running node.
func (p *process) allowUpgrades(ctx context.Context, depot *ondisk.Depot) {
	p.keeper.Node = upgrade.Node{
		Install: func(release digest.Sum, dir string) error { return depot.Install(release, dir, -1, -1) },
		Ready:   func() bool { return p.read().sound },
		Stop:    p.fail,
		Speed:   cmp.Or(p.Clock.Speed, 1),
	}
	// A program that cannot use the links could never be replaced, so the first
	// of a site's nodes to try one must hear a neighbour.
	inTouch := func() bool { return p.Peer() != lan.Replica(0) || p.read().heard }
	replicated, group := p.Role == config.Ground || p.Role == config.Controller, p.group()
	go p.keeper.Prove(ctx, inTouch, func() bool { return replicated && group.Needs(ctx, p.Index) })
}

// group reaches the site's three replicas.
func (p *process) group() *upgrade.Group {
	noun := "controller"
	if p.Role == config.Ground {
		noun = "replica"
	}
	return &upgrade.Group{Client: p.siteClient(), URL: p.contentURL, Noun: noun}
}

// onLoop waits for f to run on the loop. Its result is false if the node stops first.
func onLoop[T any](ctx context.Context, p *process, f func() (T, bool)) (value T, ok bool) {
	type result struct {
		value T
		ok    bool
	}
	got, err := loop.Ask(ctx, p.loop, func(done func(result, error)) {
		value, ok := f()
		done(result{value, ok}, nil)
	})
	return got.value, got.ok && err == nil
}

// clusterProgram reads from a controller's log which program it should run.
func clusterProgram(controller *cluster.Controller) (upgrade.Want, bool) {
	version, generation, ok := controller.Target(spec.SelfApp)
	if version == nil || version.Spec.Runtime != spec.Self {
		return upgrade.Want{Generation: generation}, ok
	}
	return upgrade.Want{Release: version.Release, Generation: generation, Spec: version.Spec}, ok
}

// groundProgram reads from the ledger which program a replica should run. The
// leader also moves the upgrade on, by what the three say of themselves.
func (p *process) groundProgram(ctx context.Context, g *ground.Ground, depot *ondisk.Depot, group *upgrade.Group) (upgrade.Want, bool) {
	own, ok := onLoop(ctx, p, g.Own)
	course := upgrade.Course{Status: own.Status, Current: own.Current, Good: own.Good, Waiting: own.Waiting}
	want, begun := course.Want()
	if ok && own.Leading && (own.Due || !course.AtRest()) {
		course.Step(own.Now, depot.Has, group.Members(ctx))
		report := course.Report(slices.DeleteFunc(own.Releases, func(release digest.Sum) bool { return !depot.Has(release) }))
		report.Version = Version()
		p.loop.Post(func() { g.ReportOwn(own, report) })
	}
	return want, begun
}
