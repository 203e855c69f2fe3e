package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/btree"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// orderedState is a key space whose scans do not sort it.
type orderedState struct{ *btree.BTreeG[disk.Change] }

func (s orderedState) Get(key string) ([]byte, bool) {
	found, ok := s.BTreeG.Get(disk.Change{Key: key})
	return found.Value, ok
}

func (s orderedState) Scan(prefix string, visit func(string, []byte) bool) {
	s.ScanFrom(prefix, "", visit)
}

func (s orderedState) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	s.AscendGreaterOrEqual(disk.Change{Key: max(prefix, start)}, func(c disk.Change) bool { return strings.HasPrefix(c.Key, prefix) && visit(c.Key, c.Value) })
}

func (s orderedState) Set(key string, value []byte) {
	s.ReplaceOrInsert(disk.Change{Key: key, Value: value})
}

func (s orderedState) Delete(key string) { s.BTreeG.Delete(disk.Change{Key: key}) }

// wide is a leader's ledger of 2,000 sites, each of which runs 100 apps.
type wide struct {
	*ledger.Ledger
	state    orderedState
	names    []string
	reports  []message.Report
	releases int
	// logged counts the bytes of the log, and noted the changes.
	logged, noted int
}

func newWide(b *testing.B) *wide {
	const sites, apps = 2000, 100
	w := &wide{state: orderedState{btree.NewG(16, func(a, b disk.Change) bool { return a.Key < b.Key })}, reports: make([]message.Report, sites)}
	w.Ledger = ledger.New(func(ledger.Change) { w.noted++ })
	w.Load(w.state)
	fleet := lt.Fleet()
	fleet.Clusters = nil
	for i := range sites {
		w.names = append(w.names, fmt.Sprintf("shop-%04d", i))
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: w.names[i], Node: contact.Node(10 + i)}, Machines: 3, Quota: 1 << 40})
	}
	w.Apply(w.state, 0, ledger.Command{Found: &ledger.Founding{Fleet: fleet, Charter: lt.Charter(level.Top)}}.Encode())
	for app := range apps {
		w.deploy(b, fmt.Sprintf("app-%02d", app), nil)
		for site := range sites {
			status := w.statusOf(site, fmt.Sprintf("app-%02d", app), message.Running)
			w.reports[site].Apps, w.reports[site].Held = append(w.reports[site].Apps, status), append(w.reports[site].Held, status.Release)
		}
	}
	w.hearAll(b, message.Running)
	w.logged, w.noted = 0, 0
	return w
}

func (w *wide) commit(b *testing.B, commands ...ledger.Command) {
	var batch []ledger.Undecided
	for _, command := range commands {
		batch = append(batch, ledger.Undecided{Command: command.Encode()})
	}
	entries, results := w.Decide(batch)
	if len(results) < len(batch) {
		defer w.commit(b, commands[len(results):]...)
	}
	for _, entry := range entries {
		w.logged += len(entry)
		w.Apply(w.state, 0, entry)
	}
	if results[0].Refusal != nil {
		b.Fatal(results[0].Refusal, results[0].Fault)
	}
}

func (w *wide) deploy(b *testing.B, app string, waves *api.Waves) {
	w.releases++
	deploy := lt.Deploy(w.releases, w.names...)
	deploy.App, deploy.Waves = app, waves
	w.commit(b, ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: lt.Size}}})
}

func (w *wide) statusOf(site int, app string, state message.State) message.AppStatus {
	step := w.Pair(w.names[site], app).Newest()
	return message.AppStatus{App: app, Generation: step.Generation, Intent: step.Hash, State: state, Release: step.Release.Short(), Healthy: 1, Replicas: 1}
}

// hearAll has every site report the newest generation of the first app, in batches of 16.
func (w *wide) hearAll(b *testing.B, state message.State) {
	for first := 0; first < len(w.names); first += 16 {
		var commands []ledger.Command
		for site := first; site < first+16; site++ {
			report := &w.reports[site]
			report.Epoch, report.Index, report.Time, report.Machines = 1, report.Index+1, report.Time+1, 3
			report.Apps[0] = w.statusOf(site, "app-00", state)
			report.Held = append(slices.DeleteFunc(report.Held, func(held digest.Short) bool { return held == report.Apps[0].Release }), report.Apps[0].Release)
			report.Stored = lt.Size * int64(len(report.Held))
			commands = append(commands, ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: w.names[site], Body: *report}})
		}
		w.commit(b, commands...)
	}
}

func BenchmarkAWideLedger(b *testing.B) {
	w := newWide(b)
	run := func(name string, work func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			w.logged, w.noted = 0, 0
			for b.Loop() {
				work(b)
			}
			b.ReportMetric(float64(w.logged/b.N), "logged-B/op")
			b.ReportMetric(float64(w.noted/b.N), "changes/op")
		})
	}
	rollout := func(waves *api.Waves) func(b *testing.B) {
		return func(b *testing.B) {
			w.deploy(b, "app-00", waves)
			w.hearAll(b, message.Running)
		}
	}
	run("quiet reports", func(b *testing.B) { w.hearAll(b, message.Running) })
	run("rollout", rollout(nil))
	run("rollout in waves", rollout(&api.Waves{First: []api.Targets{lt.On(w.names[:200]...), lt.On(w.names[200:1000]...)}}))
	run("deploy to all", func(b *testing.B) { w.deploy(b, "app-01", nil) })
	run("rollback of all", func(b *testing.B) {
		back := api.Submission{Action: api.Rollback, App: "app-00", To: 2}
		w.commit(b, ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: back}})
	})
	run("load", func(*testing.B) { w.Load(w.state) })
}
