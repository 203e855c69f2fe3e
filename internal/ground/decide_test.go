package ground

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

// The leader dies at each moment of the way, and each operator asks again until it has an answer.
func TestEveryReplicasCommandsTakeEffectOnceThoughTheLeaderDiesWhileDeciding(t *testing.T) {
	for wait := time.Duration(0); wait < 30*time.Millisecond; wait += 500 * time.Microsecond {
		s := newTrio(t, 3)
		leader := s.leader()
		var generations []uint64
		for i := range 6 {
			m, deploy := s.members[i%3], lt.Deploy(1, "a")
			if deploy.RequestID = string(rune('a' + i)); m == leader {
				continue
			}
			var ask func()
			ask = func() {
				m.ground.Submit(lt.Admin, deploy, func(saved api.Saved, err error) {
					if api.KindOf(err) == api.Unavailable {
						ask()
						return
					}
					generations = append(generations, saved.Generation)
				})
			}
			m.ground.loop.Post(ask)
		}
		s.Run(wait)
		leader.host.Kill()
		s.Run(referralPatience / 2)
		if slices.Sort(generations); !slices.Equal(generations, []uint64{1, 2, 3, 4}) {
			t.Fatalf("killed after %v, the answers are %v", wait, generations)
		}
		leader.host.Start()
		s.Run(time.Minute)
		for index, m := range s.members {
			if m.ground.Digest() != leader.ground.Digest() || m.ground.ledger.Latest(lt.App) != 4 {
				t.Fatalf("killed after %v, replica %d has generation %d", wait, index, m.ground.ledger.Latest(lt.App))
			}
		}
	}
}
