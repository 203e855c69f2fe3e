package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func BenchmarkAWideLedger(b *testing.B) {
	w := lt.NewWide(b)
	run := func(name string, work func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			w.Logged, w.Noted = 0, 0
			for b.Loop() {
				work(b)
			}
			b.ReportMetric(float64(w.Logged/b.N), "logged-B/op")
			b.ReportMetric(float64(w.Noted/b.N), "changes/op")
		})
	}
	rollout := func(waves *api.Waves) func(b *testing.B) {
		return func(b *testing.B) {
			w.Deploy(b, "app-00", waves)
			w.HearAll(b, message.Running)
		}
	}
	run("quiet reports", func(b *testing.B) { w.HearAll(b, message.Running) })
	run("rollout", rollout(nil))
	run("rollout in waves", rollout(&api.Waves{First: []api.Targets{lt.On(w.Names[:200]...), lt.On(w.Names[200:1000]...)}}))
	run("deploy to all", func(b *testing.B) { w.Deploy(b, "app-01", nil) })
	run("rollback of all", func(b *testing.B) {
		back := api.Submission{Action: api.Rollback, App: "app-00", To: 2}
		w.Commit(b, ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: back}})
	})
	run("load", func(*testing.B) { w.Load(w.State) })
}
