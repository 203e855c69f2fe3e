package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/backup"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/loop/realloop"
)

// Restore loads a backup into a stopped ground replica that has no state. leftOut is as in backup.Target.
func Restore(ctx context.Context, node config.Node, file *os.File, leftOut func(digest.Sum)) (err error) {
	p := &process{Node: node, host: RealHost{}}
	p.loop = realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
	if p.secrets, err = node.Secrets(); err != nil {
		return err
	}
	if _, err := p.CheckData(p.secrets.Owner); err != nil {
		return err
	}
	user := p.nodeUser()
	defer func() { err = errors.Join(err, p.close(), p.giveData(user)) }()
	if err := p.lockData(); err != nil {
		return err
	}
	running, finish := context.WithCancel(ctx)
	defer finish()
	kv, err := pebblekv.Open(p.loop, p.dataPath("kv"), pebblekv.Options{OnDamage: func(error) { finish() }})
	if err != nil {
		return err
	}
	p.closeLater(kv)
	depot, err := ondisk.OpenGround(p.depotConfig())
	if err != nil {
		return err
	}
	p.closeLater(depot)
	if err := backup.Restore(ctx, file, backup.Target{KV: kv, Depot: depot, Ours: p.secrets.Site.BelongsTo, LeftOut: leftOut}); err != nil {
		return err
	}
	err = errors.New("the restore ended before its state was on disk")
	kv.Sync(func() {
		err = nil
		finish()
	})
	p.loop.Run(running)
	return err
}
