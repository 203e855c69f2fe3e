package disktest_test

import (
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/disktest"
)

func TestSimulatedDiskConforms(t *testing.T) {
	w := world.New(1)
	host := w.NewHost("h", func(*world.Process) {})
	disktest.Conformance(t, disktest.Subject{
		Open: func() disk.KV {
			host.Kill()
			host.Start()
			return host.Process().KV()
		},
		Await: func(done func() bool) { w.RunUntil(time.Minute, done) },
	})
}
