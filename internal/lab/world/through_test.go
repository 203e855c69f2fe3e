package world_test

import (
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
)

func TestAWriteThroughMayOvertakeASync(t *testing.T) {
	w, synced := world.New(1), false
	w.NewHost("host", func(p *world.Process) {
		p.Volume("files").Write(&disk.Batch{Changes: []disk.Change{{Key: "first"}}})
		p.Volume("files").Sync(func() { synced = true })
		if err := p.WriteThrough("files", disk.Change{Key: "second"}); err != nil {
			t.Error(err)
		}
	}).Start()
	if w.Run(time.Second); !synced {
		t.Error("the sync did not end")
	}
}
