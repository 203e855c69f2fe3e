package node

import (
	"crypto/rand"
	"os"

	"lodestar/internal/cluster/site"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

// The first of two controllers dials the second, and its node.yaml may be from before there was one. The charter has that
// address too. A standby changes no quorum, so it can be taken from there, unlike the addresses of a site that grows to three.

// addedStandby is the second address that a charter gives the site of a controller at first, or zero.
// A site that is growing to three gains no standby, but keeps one that it has.
func (p *process) addedStandby(first spec.Address, charter message.Charter, keeps bool) (standby spec.Address) {
	self, _ := charter.Member(p.secrets.Site.Node)
	if len(self.Addresses) < 2 || len(self.Addresses) > 2 && !keeps || self.Addresses[0] != first.String() || standby.UnmarshalText([]byte(self.Addresses[1])) != nil {
		return spec.Address{}
	}
	return standby
}

// takeAddedStandby completes p.Replicas from the charter beside node.yaml.
func (p *process) takeAddedStandby(kept message.Charter, kv disk.KV) {
	if p.Role != config.Controller || len(p.Replicas) != 1 {
		return
	}
	p.added = new(p.addedStandby(p.Replicas[0], kept, site.HasPartner(kv)))
	if !p.added.IsZero() {
		p.Replicas = append(p.Replicas, *p.added)
	}
}

// reviewAddedStandby starts the process again if it would then take another standby. Its apps run on.
func (p *process) reviewAddedStandby(charter message.Charter) {
	if p.added == nil || p.addedStandby(p.Replicas[0], charter, !p.added.IsZero()) == *p.added {
		return
	}
	if kept, err := config.ReadCharter(p.Dir); err == nil && p.addedStandby(p.Replicas[0], kept.Charter, !p.added.IsZero()) != *p.added {
		p.log.Info("the site's standby has changed; starting again")
		p.fail(upgrade.ErrRestart)
	}
}

// life is site.MemberConfig.Life. The environment outlasts an exec, and passes to a program on trial.
func life() string {
	const variable = "LODESTAR_LIFE"
	if os.Getenv(variable) == "" {
		_ = os.Setenv(variable, rand.Text()) // without one, every restart waits
	}
	return os.Getenv(variable)
}
