package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/alerter"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// foreignDir is where a ground replica keeps another fleet's data that it was started on.
const foreignDir = "of-another-fleet"

// setForeignDataAside lets a ground replica go on from nothing, if its data is another
// fleet's and both its peers run. Its absence would stop the ground at their next restart.
// Without their word it may be the keys that are wrong, and the data is left to be refused.
func (p *process) setForeignDataAside(ctx context.Context) error {
	if p.Role != config.Ground || !p.HoldsAnotherFleet(p.secrets.Owner) || !p.bothPeersRun(ctx) {
		return nil
	}
	lock, err := p.openLocked()
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := lock.Readdirnames(-1)
	if err != nil {
		return err
	}
	aside := filepath.Join(p.Data, foreignDir, time.Now().UTC().Format("20060102-150405"))
	if err := files.MakeDir(aside); err != nil {
		return err
	}
	move := func(name string) error {
		return errors.Join(os.Rename(p.dataPath(name), filepath.Join(aside, name)), files.SyncDir(aside), files.SyncDir(p.Data))
	}
	for _, name := range names {
		if name != foreignDir && name != config.OwnerFileName && name != "lost+found" {
			if err := move(name); err != nil {
				return err
			}
		}
	}
	p.log.Warn("the data was another fleet's; starting with none", "keptIn", aside)
	return move(config.OwnerFileName) // last, so that a crash leaves the rest marked as foreign
}

func (p *process) bothPeersRun(ctx context.Context) bool {
	client := p.siteClient()
	defer client.CloseIdleConnections()
	accounts := alerter.Accounts(ctx, client, slices.Delete(p.ReplicaURLs(), p.Index, p.Index+1))
	return len(accounts) >= lan.Replicas-1 && !slices.ContainsFunc(accounts, func(a api.Replica) bool { return a.Phase != replica.Running.String() })
}
