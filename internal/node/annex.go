package node

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"lodestar/internal/ground"
	"lodestar/internal/ground/remotewrite"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/pebblekv"
	"lodestar/internal/platform/loop/realloop"
)

// Unless node.yaml gives a size, logbooks take usualArchive bytes, and at most one part in archiveShare of the disk.
const usualArchive, archiveShare = 10_000_000_000, 50

// openAnnex gives the ground's archive a loop and a database of its own. The replica
// starts without waiting for that, and serves all else if it cannot be opened.
func (p *process) openAnnex(ctx context.Context, diskSize int64) ground.Annex {
	own := realloop.New(realloop.Config{Now: p.loop.Now, Speed: p.loop.Speed(), Log: p.log})
	annex := ground.Annex{Loop: own, Limit: cmp.Or(int64(p.Logbook.Size), min(usualArchive, diskSize/archiveShare), usualArchive)}
	var opened atomic.Pointer[pebblekv.KV]
	annex.Open = func() disk.KV {
		kv, err := pebblekv.Open(own, p.dataPath("logbooks"), pebblekv.Options{Small: annex.Limit < usualArchive/40, OnDamage: p.restart, OnFailure: p.stopForDisk})
		if err != nil {
			p.log.Error("this replica keeps no logbooks", "error", err)
			return nil
		}
		opened.Store(kv)
		return kv
	}
	if settings := p.Logbook; settings.RemoteWrite != "" {
		annex.Forward = func(sites map[string]logbook.Series) error {
			return remotewrite.Write(ctx, settings.RemoteWrite, settings.Headers, sites)
		}
	}
	stopped := make(chan struct{})
	go func() {
		own.Run(ctx)
		close(stopped)
	}()
	p.closeLater(closerFunc(func() error {
		if opened.Load() == nil {
			return nil
		}
		<-stopped
		return opened.Load().Close()
	}))
	return annex
}

func (r *reading) addLogbooks(use ground.LogbookUse) {
	r.gauge("logbook_bytes", "What the sites' logbooks take on this replica.", float64(use.Bytes))
	for result, pages := range map[string]int{"taken": use.Taken, "refused": use.Refused, "failed": use.Failed} {
		r.add(prometheus.CounterValue, "remote_write_pages_total", "Pages of samples that were forwarded. Failed ones go again, and refused ones do not.", float64(pages), "result", result)
	}
}
