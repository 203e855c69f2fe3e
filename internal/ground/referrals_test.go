package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/lan"
)

func TestAFollowersCommandTakesOneEntryOfTheLog(t *testing.T) {
	s := newTrio(t, 3)
	follower := s.members[(s.leader().ground.config.Index+1)%lan.Replicas].ground
	before, answered := follower.Replica().Applied, false
	follower.RevokeToken(lt.Admin, "nobody", "id", func(err error) {
		if answered = true; api.KindOf(err) != api.NotFound || follower.Replica().Applied != before+1 {
			t.Errorf("it gave %v, after %d entries", err, follower.Replica().Applied-before)
		}
	})
	if s.Run(time.Second); !answered {
		t.Error("no answer came")
	}
}
