package node

import (
	"context"

	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

func (p *process) programs() upgrade.Dir { return upgrade.Dir(p.dataPath("program")) }

// allowUpgrades connects the upgrader to the running node.
func (p *process) allowUpgrades(ctx context.Context, depot *ondisk.Depot) {
	p.upgrader.Node = upgrade.Node{
		Loop:    p.loop,
		Install: func(release digest.Sum) error { return depot.Install(release, p.programs().Release(release), -1, -1) },
		Ready:   func() bool { return p.read().sound },
		Stop:    p.fail,
	}
	if p.ring != nil {
		p.upgrader.Level, p.upgrader.Answered = p.ring.Level, func() bool { return p.measure(reading{healthOnly: true, forTrial: true}).answered }
		p.upgrader.CheckSigned = p.checkProgram
	} else {
		p.upgrader.Level = p.keptLevel
	}
	if running := p.upgrader.Running(); running.Settled && !running.Release.IsZero() && p.Role != config.Agent {
		if err := p.NoteProgram(running.Release); err != nil {
			p.log.Warn("cannot note the running program beside node.yaml", "error", err)
		}
	}
	var group *upgrade.Group
	place := p.place()
	if (p.Role == config.Ground || p.Role == config.Controller) && place.Index >= 0 {
		group = p.group(ctx)
	}
	// Only the first of a site's nodes to try a program must hear a neighbour. But only a
	// group's leader hears a gateway, so there the last replica's trial has to show that.
	mustHear := place == lan.Replica(0) && (group == nil || len(p.Gateways) == 0)
	p.upgrader.Prove(place.Index, group, func() bool { return !mustHear || p.read().heard })
}

// checkProgram lets a node return to any program that it has run, even after it has lost its data.
func (p *process) checkProgram(want upgrade.Want) error {
	if p.HasRun(want.Release) {
		return nil
	}
	if err := p.ring.CheckSigned(spec.SelfApp, want.Release, want.Spec); err != nil {
		return err
	}
	newest, err := p.ring.LaterProgram(p.NewestSignature(), want.Spec)
	if err != nil {
		return err
	}
	if err := p.NoteSignature(newest); err != nil {
		p.log.Warn("cannot note the newest program's signature beside node.yaml", "error", err)
	}
	return nil
}

// group reaches the site's replicas.
func (p *process) group(ctx context.Context) *upgrade.Group {
	noun := "controller"
	if p.Role == config.Ground {
		noun = "replica"
	}
	return &upgrade.Group{Noun: noun, Alone: p.Alone(), Ask: upgrade.AskOverHTTP(ctx, p.siteClient(), p.contentURL)}
}
