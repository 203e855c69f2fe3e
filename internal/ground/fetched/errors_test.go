package fetched

import (
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

type failingBlobs struct {
	disk.Blobs
	failing *bool
}

func (b failingBlobs) Get(key string) ([]byte, bool) {
	data, ok := b.Blobs.Get(key)
	return data, ok && !*b.failing
}

func TestAPartThatCouldNotBeReadIsTakenBack(t *testing.T) {
	w, id, failing := world.New(1), ID{Cluster: 3, Request: 1, Packed: 7}, false
	var s *Store
	w.NewSite("ground").Add(lan.Replica(0), func(p *world.Process) {
		s = Open(Config{Loop: p, Blobs: failingBlobs{p.Blobs(), &failing}, Net: p.Net(), Wanted: func(ID) bool { return true }, Changed: func() {}})
		s.Take(id.Cluster, wire.Encode(message.Part{Request: 1, File: message.File{Packed: 7, Parts: 1}, Data: []byte{1}}), func(bool) {})
	}).Start()
	w.Run(time.Minute)
	failing = true
	s.Read(id, 0)
	if w.Run(time.Minute); s.Find(id).Whole() {
		t.Fatal("the part is still offered")
	}
	failing = false
	if w.Run(2 * time.Minute); !s.Find(id).Whole() {
		t.Fatal("the part is lost")
	}
}
