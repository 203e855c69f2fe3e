package fetched

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func TestReplicasMendEachOthersFilesAndNeverMixSnapshots(t *testing.T) {
	const parts = 3 * pullWindow
	w := world.New(1)
	site, wanted := w.NewSite("ground"), true
	var stores [lan.Replicas]*Store
	var hosts [lan.Replicas]*world.Host
	for index := range hosts {
		hosts[index] = site.Add(lan.Replica(index), func(p *world.Process) {
			stores[index] = Open(Config{Loop: p, Blobs: p.Blobs(), Net: p.Net(), Wanted: func(ID) bool { return wanted }, Changed: func() {}})
		})
	}
	hear := func(replica int, snapshot digest.Short, index int) {
		part := message.Part{Request: 1, File: message.File{Packed: snapshot, Parts: parts}, Index: index, Data: []byte{byte(snapshot), byte(index)}}
		stores[replica].Take(3, wire.Encode(part), func(bool) {})
	}
	id := ID{Cluster: 3, Request: 1, Packed: 7}
	hosts[0].Start()
	w.Run(time.Minute)
	for index := range parts + 1 {
		hear(0, 7, index)
		hear(0, 8, index/2)
	}
	if w.Run(time.Minute); !stores[0].Find(id).Whole() || stores[0].Copied(stores[0].Find(id)) {
		t.Fatalf("one replica alone has %+v", stores[0].Find(id))
	}
	hosts[1].Start()
	if w.Run(time.Minute); !stores[0].Copied(stores[0].Find(id)) {
		t.Fatal("a replica that was down did not copy the file")
	}
	stores[0].config.Blobs.Delete(id.key(5))
	if _, ok := stores[0].Read(id, 5); ok {
		t.Fatal("a lost part was read")
	}
	w.Run(time.Minute)
	for index := range parts {
		if data, ok := stores[0].Read(id, index); !ok || data[0] != 7 || int(data[1]) != index {
			t.Errorf("part %d is %v", index, data)
		}
	}
	wanted = false
	for _, f := range stores[0].Files() {
		stores[0].Drop(f)
	}
	hear(0, 7, 0)
	stores[0].Pull()
	w.Run(time.Minute)
	stores[0].config.Blobs.Keys(func(key string) { t.Errorf("%s is left", key) })
}
