package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
)

// undatePurge leaves each keeper with what release 3.0 would have stored.
func (s *rig) undatePurge() {
	const key = "known/app/" + web
	for _, m := range s.members {
		kv := m.Process().KV()
		if data, ok := kv.Get(key); ok {
			value, _ := order.Decode[known.App](data)
			value.PurgedAt = known.PurgedAt{}
			kv.Write(&disk.Batch{Changes: []disk.Change{{Key: key, Value: order.Encode(value)}}})
			kv.Sync(func() {})
		}
	}
	s.Run(time.Second)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
}

func TestNoDumpFromBeforeAPurgeUnderTheThirdReleaseIsLoaded(t *testing.T) {
	t.Parallel()
	for how, want := range map[string]string{"told": "monday ", "told, and dumped since": "monday tuesday ", "untold": "monday 0@0 purged; "} {
		s, again := newRestoringSite(t), restoring(3)
		s.install(restoring(1))
		s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
		if s.expect(2, message.Removed); how != "untold" {
			again.Purged, again.Dumps.PurgedAt = 2, s.leader().now()
		}
		if s.undatePurge(); how == "told, and dumped since" {
			s.dump("tuesday")
		}
		s.deploy(again)
		s.Run(time.Hour)
		equal(t, how, s.loaded()+s.doubts(), want)
	}
}

func TestAnIntentBringsTheMarkThatASiteHasMissed(t *testing.T) {
	t.Parallel()
	s, db := newRestoringSite(t), restoring(1)
	db.Dumps.Newest = message.CrateMark{Box: boxOf(db.Spec.Restore), Generation: 1, Order: s.leader().node.Now().UnixMilli()}
	s.deploy(db)
	s.Run(time.Hour)
	equal(t, "loads and doubts", s.loaded()+s.doubts(), "0@0 outdated; ")
}
