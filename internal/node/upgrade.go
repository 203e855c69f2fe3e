package node

import (
	"context"

	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/lan"
	"lodestar/internal/runtime/upgrade"
)

func (p *process) programs() upgrade.Dir { return upgrade.Dir(p.dataPath("program")) }

// checkOwnLevel is for a relay or a voter. Standbys and agents try a program only once the voters have proved it.
func (p *process) checkOwnLevel(node *custody.Node) error {
	site, _ := node.Charter().Member(p.secrets.Site.Node)
	return p.upgrader.CheckLevels(site)
}

// allowUpgrades connects the upgrader to the running node.
func (p *process) allowUpgrades(ctx context.Context, depot *ondisk.Depot) {
	p.upgrader.Node = upgrade.Node{
		Loop:    p.loop,
		Install: func(release digest.Sum) error { return depot.Install(release, p.programs().Release(release), -1, -1) },
		Ready:   func() bool { return p.read().sound },
		Stop:    p.fail,
	}
	if p.ring != nil {
		p.upgrader.Level, p.upgrader.Answered = p.ring.Level, func() bool { return p.read().answered }
	} else {
		p.upgrader.Level = p.keptLevel
	}
	var group *upgrade.Group
	place := p.place()
	if (p.Role == config.Ground || p.Role == config.Controller) && place.Index >= 0 {
		group = p.group(ctx)
	}
	// Only the first of a site's nodes to try a program must hear a neighbour.
	p.upgrader.Prove(place.Index, group, func() bool { return place != lan.Replica(0) || p.read().heard })
}

// group reaches the site's three replicas.
func (p *process) group(ctx context.Context) *upgrade.Group {
	noun := "controller"
	if p.Role == config.Ground {
		noun = "replica"
	}
	return &upgrade.Group{Noun: noun, Ask: upgrade.AskOverHTTP(ctx, p.siteClient(), p.contentURL)}
}
