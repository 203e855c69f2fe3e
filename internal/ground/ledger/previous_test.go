package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestAWaveBehindAStandingCanaryOpensThoughThreeHasStoredThatAgain(t *testing.T) {
	t.Parallel()
	for _, passedMeanwhile := range []bool{false, true} {
		d, later := lt.New(), lt.Deploy(1, "b")
		saved(t, d.Submit(lt.Deploy(1, "a")), 1)
		later.Waves = &api.Waves{First: []api.Targets{lt.On("a")}, Standing: []string{"a"}}
		saved(t, d.Submit(later), 2)
		d.Pair("a", lt.App).Steps[0].Guards = nil
		if passedMeanwhile {
			d.Report("a", 1, message.Running, 1)
		}
		d.Do(ledger.Command{Guard: d.BehindStanding()})
		equal(t, "it waits", d.Pair("b", lt.App).Newest().Queued, !passedMeanwhile)
		d.Report("a", 1, message.Running, 1)
		equal(t, "it waits after the canary has passed", d.Pair("b", lt.App).Newest().Queued, false)
	}
}
