package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// unstamp leaves the ledger as release 3.1 would have stored it.
func unstamp(t *testing.T, d *lt.Fixture) {
	for key, value := range d.State {
		var record any
		if step, err := wire.Decode[ledger.Step](value); strings.HasPrefix(key, "step/") && err == nil {
			step.Stamp, step.Commits = spec.Stamp{}, nil
			record = step
		} else if pair, err := wire.Decode[ledger.Pair](value); strings.HasPrefix(key, "pair/") && err == nil {
			for i := range pair.Steps {
				pair.Steps[i].Stamp, pair.Steps[i].Commits = spec.Stamp{}, nil
			}
			record = pair
		}
		if record != nil {
			d.State[key] = wire.Encode(record)
		}
	}
	d.Load(d.State)
	equal(t, "whether the newest step is unstamped", newest(d, "a").Spec.Stamp.IsZero(), true)
}

func TestAHistoryWithNoStampsLeadsToTheSameOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random, ledgers, story := rand.New(rand.NewPCG(seed, 5)), [2]*lt.Fixture{lt.New(), lt.New()}, ""
		const upgrade = 6
		for round := range upgrade + 4 {
			kind, back := random.IntN(min(5, 1+5*round)), 1+random.Uint64N(3)
			story += fmt.Sprint(" ", kind, "/", back)
			if round == upgrade {
				unstamp(t, ledgers[1])
			}
			for _, d := range ledgers {
				d.Now = d.Now.Add(time.Hour)
				files, code := filesMember("model", 20+round, onA), userMember(lt.App, 1+round, onA, "model")
				rollback := ledger.Submit{Submission: lt.Act(api.Rollback, "a")}
				rollback.Submission.App, rollback.Submission.To = []string{lt.App, "model"}[kind%2], back
				if kind == 0 {
					change(d, files, code)
				} else {
					d.Do(ledger.Command{Caller: &lt.Admin, Submit: &[]ledger.Submit{files, code, rollback, rollback}[kind-1]})
				}
			}
			for _, app := range []string{lt.App, "model"} {
				if got := ledgers[1].Pair("a", app).Newest().Stamp; !got.IsZero() {
					equal(t, fmt.Sprint("the stamp of ", app, " after", story), got, ledgers[0].Pair("a", app).Newest().Stamp)
				}
			}
		}
	}
}
