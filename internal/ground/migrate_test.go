package ground

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

// rewrite changes one of the ledger's records on a stopped replica.
func rewrite[T any](t testing.TB, kv disk.KV, name string, change func(*T)) {
	var batch disk.Batch
	kv.Scan("", func(key string, data []byte) bool {
		if record, err := wire.DecodeOwn[T](data); err == nil && strings.HasSuffix(key, "/ledger/"+name) {
			change(&record)
			batch.Set(key, wire.Encode(record))
		}
		return true
	})
	if len(batch.Changes) == 0 {
		t.Fatalf("there is no record %s", name)
	}
	kv.Write(&batch)
}

// reopenIn restarts the replicas on ledgers of an earlier format, after an edit of each.
func (s *trio) reopenIn(format int, edit func(index int, kv disk.KV)) {
	s.Run(time.Minute) // a sync covers only what a follower has applied by then
	for index, m := range s.members {
		m.ground.config.KV.Sync(func() {})
		m.edit = func(kv disk.KV) {
			rewrite(s.t, kv, "meta", func(meta *map[uint64]any) { (*meta)[1] = format })
			edit(index, kv)
		}
	}
	s.Run(time.Minute)
	s.moveTo()
}

func TestAPurgeThatTheFirstLevelLeftStagedIsWithdrawnAtOpen(t *testing.T) {
	s := newTrioAt(t, 3, level.First)
	s.save(lt.Deploy(1, "a"))
	for _, days := range []int{1, 10} {
		purge := lt.Act(api.Remove, "a")
		purge.Purge, purge.NotBefore = true, s.leader().ground.config.Node.Now().AddDate(0, 0, days)
		s.save(purge)
	}
	s.reopenIn(1, func(_ int, kv disk.KV) {
		rewrite(t, kv, "pair/a/"+lt.App, func(pair *ledger.Pair) { pair.Steps[1].Paused, pair.Steps[1].Revision = false, 0 })
	})
	for _, m := range s.members {
		if steps := m.ground.ledger.Pair("a", lt.App).Steps; len(steps) != 3 || !steps[1].Paused || steps[1].Revision == 0 || steps[2].Paused {
			t.Errorf("only the earlier purge should be paused: %+v", steps)
		}
	}
}

func TestReplicasThatMadeDifferentLedgersOfAnEarlierLevelsLogEndAlike(t *testing.T) {
	for run := range 6 {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			odd, format := run%3, []int{1, 3}[run/3]
			s := newTrioAt(t, 3, level.First)
			s.save(lt.Deploy(1, "a"))
			s.reopenIn(format, func(index int, kv disk.KV) {
				rewrite(t, kv, "pair/a/"+lt.App, func(pair *ledger.Pair) { pair.Steps[0].Needs = index == odd })
			})
			s.save(lt.Deploy(2, "a"))
			s.Run(time.Minute)
			for index, m := range s.members {
				if g := m.ground; !g.opened() || g.Digest() != s.leader().ground.Digest() || g.ledger.Latest(lt.App) != 2 {
					t.Errorf("replica %d: opened is %v, and it has generation %d and digest %s", index, g.opened(), g.ledger.Latest(lt.App), g.Digest())
				}
			}
		})
	}
}
