package ground

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
)

func TestAPurgeThatTheReleasedGroundLeftStagedIsWithdrawn(t *testing.T) {
	s := newTrioAt(t, 3, level.First)
	s.save(lt.Deploy(1, "a"))
	for _, days := range []int{1, 10} {
		purge := lt.Act(api.Remove, "a")
		purge.Purge, purge.NotBefore = true, s.leader().ground.config.Node.Now().AddDate(0, 0, days)
		// 7496711 proposes it with no precaution.
		s.leader().ground.propose(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: purge}}, func(uint64, error) {})
		s.Run(time.Minute)
	}
	s.moveTo() // which restarts them, as an upgrade does
	if steps := s.leader().ground.ledger.Pair("a", lt.App).Steps; len(steps) != 3 || !steps[1].Paused || steps[2].Paused {
		t.Errorf("only the earlier purge should be paused: %+v", steps)
	}
}
