package cluster

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// strip restarts a controller with what an older package would have stored: specs without a key that it does not know.
func (s *rig) strip(c *controllerHost) {
	var batch disk.Batch
	kv := c.Process().KV()
	without := func(versions ...*order.Version) {
		for _, version := range versions {
			if version != nil {
				version.Spec.Outbox = nil
			}
		}
	}
	kv.Scan("", func(key string, data []byte) bool {
		if key == "known/app/"+web {
			value, _ := order.Decode[known.App](data)
			without(value.Begun.Version, value.Verdict.Good, value.Verdict.Prior)
			batch.Set(key, order.Encode(value))
		} else if strings.HasSuffix(key, appPrefix+web) {
			r, _ := order.Decode[app.Record](data)
			without(r.Version, r.Good, r.Prior)
			for i := range r.Waiting {
				r.Waiting[i].Spec.Outbox = nil
			}
			batch.Set(key, order.Encode(r))
		}
		return true
	})
	equal(s.t, "the stripped records", len(batch.Changes), 2)
	kv.Write(&batch)
	kv.Sync(func() {})
	s.Run(time.Second)
	c.Kill()
	c.Start()
	s.Run(time.Minute)
}

func TestWhatAnOlderPackageStoredWithoutItsLaterKeysIsMended(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	first, second := intent(1, "a"), intent(2, "b")
	first.Spec.Outbox, second.Spec.Outbox = map[string]spec.Box{"dumps": {}}, map[string]spec.Box{"dumps": {}}
	s.install(first)
	s.send(second) // which waits for its release
	s.Run(time.Minute)
	replaced := s.controllers[(s.leader().place+1)%3]
	s.strip(replaced)
	for s.leader() != replaced {
		leader := s.leader()
		leader.Kill()
		s.Run(time.Minute)
		leader.Start()
		s.Run(time.Minute)
	}
	s.send(second) // a new leader is offered it again
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "the boxes in its record", len(replaced.apps[web].Record.Version.Spec.Outbox), 1)
	s.build(second.Release)
	s.Run(time.Hour)
	s.expect(2, message.Running)
	for _, started := range s.starts {
		equal(t, "the boxes of an instance", len(started.Spec.Outbox), 1)
	}
}
