package fetched

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestAPartThatCannotBeStoredIsRefusedAndReported(t *testing.T) {
	w, taken := world.New(1), true
	var told error
	host := w.NewSite("ground").Add(lan.Replica(0), func(p *world.Process) {
		s := Open(Config{Loop: p, Blobs: p.Blobs(), Net: p.Net(), Wanted: func(ID) bool { return true }, Changed: func() {}, Failed: func(err error) { told = err }})
		s.Take(3, wire.Encode(message.Part{Request: 1, File: message.File{Packed: 7, Parts: 1}, Data: []byte{1}}), func(ok bool) { taken = ok })
	})
	host.Disk().SetFull(true)
	host.Start()
	if w.Run(time.Minute); taken || !errors.Is(told, world.ErrFull) {
		t.Errorf("it was taken: %v, and %v was reported", taken, told)
	}
}
