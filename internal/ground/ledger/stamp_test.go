package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestAHistoryWithNoStampsLeadsToTheSameOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random, ledgers, story := rand.New(rand.NewPCG(seed, 5)), [2]*lt.Fixture{lt.New(), lt.New()}, ""
		const upgrade = 6
		for round := range upgrade + 4 {
			kind, back := random.IntN(min(5, 1+5*round)), 1+random.Uint64N(3)
			story += fmt.Sprint(" ", kind, "/", back)
			if round == upgrade {
				ledgers[1].Unstamp()
				equal(t, "whether the newest step is unstamped", newest(ledgers[1], "a").Spec.Stamp.IsZero(), true)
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
