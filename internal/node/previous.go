package node

import (
	"errors"
	"io/fs"
	"os"

	"lodestar/internal/cluster/agent/datatag"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/filekv"
	"lodestar/internal/protocol/message"
	"lodestar/internal/runtime/upgrade"
)

// checkOwnSite is for a relay or a voter. Standbys and agents try a program only once the voters have proved it.
func (p *process) checkOwnSite(node *custody.Node, upgraded bool) error {
	site, _ := node.Charter().Member(p.secrets.Site.Node)
	return p.upgrader.CheckSites(upgrade.Standing{Name: site.Name, Level: site.Level, Upgraded: upgraded})
}

// checkFleet is for a ground replica, before it opens its ledger, which it might convert.
func checkFleet(upgrader *upgrade.Upgrader, kv disk.Reader) error {
	charter, founded := ledger.CharterIn(kv)
	if !founded || upgrader.Running().Settled {
		return nil
	}
	var served []upgrade.Standing
	for _, site := range charter.Members {
		if site.Role != message.Ground {
			served = append(served, upgrade.Standing{Name: site.Name, Level: site.Level})
		}
	}
	ground := charter.Ground()
	return upgrader.CheckSites(upgrade.Standing{Name: ground.Name, Level: ground.Level, Upgraded: ledger.HasGoodUpgrade(kv)}, served...)
}

// noteChecking has an installed program of release 3 check signatures after a loss of the node's data.
func (p *process) noteChecking() {
	if p.ChecksSignatures() {
		return
	}
	if err := p.NoteChecking(); err != nil {
		p.log.Warn("cannot note beside node.yaml that signatures are checked", "error", err)
	}
}

// noteEarlierRestored marks a machine's data as old after the `site restored` of an earlier release, which a site keeps as its
// package when it is upgraded over a link. That only deletes the keeper's file, and leaves the reserve beside it.
func noteEarlierRestored(machine *process) error {
	known := machine.dataPath("known")
	_, absent := os.Stat(known)
	if _, err := os.Stat(filekv.ReserveOf(known)); err != nil || !errors.Is(absent, fs.ErrNotExist) {
		return nil
	}
	if err := datatag.MarkPutBack(machine.dataPath(appsDir)); err != nil {
		return err
	}
	return os.Remove(filekv.ReserveOf(known)) // a machine that is no longer a keeper may never save the file again
}
