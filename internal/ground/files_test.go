package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/fetched"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// fetch brings a file of many parts home from the cluster a.
func (s *trio) fetch() fetched.ID {
	s.save(lt.Deploy(1, "a"))
	g, file := s.leader().ground, message.File{Packed: 7, Parts: 200}
	g.propose(ledger.Command{Caller: &lt.Admin, Ask: &api.OneOff{Action: "fetch", App: lt.App, Path: "core", Targets: lt.On("a")}}, func(_ uint64, err error) {
		if err != nil {
			s.t.Fatal(err)
		}
	})
	s.Run(time.Minute)
	id := fetched.ID{Cluster: g.ledger.Fleet().Node("a"), Request: g.ledger.Site("a").OneOffs[0].ID, Packed: file.Packed}
	for index := range file.Parts {
		g.files.store.Take(id.Cluster, wire.Encode(message.Part{Request: id.Request, File: file, Index: index, Data: []byte{1}}), func(bool) {})
	}
	s.Run(time.Hour)
	return id
}

func (m *member) hasWhole(id fetched.ID) bool {
	file := m.ground.files.store.Find(id)
	return file != nil && file.Whole()
}

func TestANewReplicaIsHealthyOnlyOnceItHasTheFetchedFiles(t *testing.T) {
	s := newTrio(t, 3)
	id := s.fetch()
	for _, m := range s.members {
		m.host.Kill()
		m.host.Disk().Wipe()
		m.host.Disk().SetSyncTime(50 * time.Millisecond)
		m.host.Start()
		for waited := 0; !m.ground.Health().Healthy; waited++ {
			if s.Run(10 * time.Millisecond); waited > 100_000 {
				t.Fatalf("it is never healthy: %+v", m.ground.Health())
			}
		}
		if !m.hasWhole(id) {
			t.Fatal("it is healthy without the file")
		}
	}
}

func TestAFetchedFileOutlivesClocksThatJumpAndNotItsTime(t *testing.T) {
	s := newTrio(t, 3)
	id := s.fetch()
	for _, skew := range []time.Duration{8 * 24 * time.Hour, 0} {
		for _, m := range s.members {
			m.host.Kill()
			m.host.Skew(skew)
			m.host.Start()
		}
		s.Run(2 * time.Hour)
	}
	if !s.leader().hasWhole(id) {
		t.Error("it has gone early")
	}
	if s.Run(9 * 24 * time.Hour); s.leader().hasWhole(id) {
		t.Error("it has stayed")
	}
}
