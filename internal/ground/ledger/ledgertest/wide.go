package ledgertest

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/btree"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// orderedState is a key space whose scans do not sort it.
type orderedState struct {
	*btree.BTreeG[disk.Change]
	// Read counts the bytes of the values that have been.
	Read *atomic.Int64
}

func (s orderedState) Get(key string) ([]byte, bool) {
	found, ok := s.BTreeG.Get(disk.Change{Key: key})
	s.Read.Add(int64(len(found.Value)))
	return found.Value, ok
}

func (s orderedState) Scan(prefix string, visit func(string, []byte) bool) {
	s.ScanFrom(prefix, "", visit)
}

func (s orderedState) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	s.AscendGreaterOrEqual(disk.Change{Key: max(prefix, start)}, func(c disk.Change) bool {
		if !strings.HasPrefix(c.Key, prefix) {
			return false
		}
		s.Read.Add(int64(len(c.Value)))
		return visit(c.Key, c.Value)
	})
}

func (s orderedState) Set(key string, value []byte) {
	s.ReplaceOrInsert(disk.Change{Key: key, Value: value})
}

func (s orderedState) Delete(key string) { s.BTreeG.Delete(disk.Change{Key: key}) }

// Wide is a leader's ledger of many sites.
type Wide struct {
	*ledger.Ledger
	State    orderedState
	Names    []string
	reports  []message.Report
	releases int
	// Logged counts the bytes of the log, and Noted the changes.
	Logged, Noted int
}

// NewEmptyWide has no apps.
func NewEmptyWide(sites int) *Wide {
	w := &Wide{State: orderedState{btree.NewG(16, func(a, b disk.Change) bool { return a.Key < b.Key }), new(atomic.Int64)}, reports: make([]message.Report, sites)}
	w.Ledger = ledger.New(func(ledger.Change) { w.Noted++ })
	w.Load(w.State)
	fleet, charter := Fleet(), Charter(level.Top)
	fleet.Clusters, charter.Members = nil, charter.Members[:1]
	for i := range sites {
		w.Names = append(w.Names, fmt.Sprintf("shop-%04d", i))
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: w.Names[i], Node: contact.Node(10 + i)}, Machines: 3, Quota: 1 << 40})
		charter.Members = append(charter.Members, message.Member{Node: contact.Node(10 + i), Name: w.Names[i], Role: message.Cluster, Level: level.Top})
	}
	w.Apply(w.State, 0, ledger.Command{Found: &ledger.Founding{Fleet: fleet, Charter: charter}}.Encode())
	return w
}

// NewWide has 2,000 sites, each of which runs 100 apps. It takes some seconds.
func NewWide(b *testing.B) *Wide {
	const sites, apps = 2000, 100
	w := NewEmptyWide(sites)
	for app := range apps {
		w.Deploy(b, fmt.Sprintf("app-%02d", app), nil)
		for site := range sites {
			status := w.statusOf(site, fmt.Sprintf("app-%02d", app), message.Running)
			w.reports[site].Apps, w.reports[site].Held = append(w.reports[site].Apps, status), append(w.reports[site].Held, status.Release)
		}
	}
	w.HearAll(b, message.Running)
	w.Logged, w.Noted = 0, 0
	return w
}

// Commit takes commands through the log.
func (w *Wide) Commit(b testing.TB, commands ...ledger.Command) {
	b.Helper()
	var batch []ledger.Undecided
	for _, command := range commands {
		batch = append(batch, ledger.Undecided{Command: command.Encode()})
	}
	entries, results := w.Decide(batch)
	if len(results) < len(batch) {
		defer w.Commit(b, commands[len(results):]...)
	}
	for _, entry := range entries {
		w.Logged += len(entry)
		w.Apply(w.State, 0, entry)
	}
	if results[0].Refusal != nil {
		b.Fatal(results[0].Refusal, results[0].Fault)
	}
}

// Deploy sends a new release to every site.
func (w *Wide) Deploy(b *testing.B, app string, waves *api.Waves) {
	w.releases++
	deploy := Deploy(w.releases, w.Names...)
	deploy.App, deploy.Waves = app, waves
	w.Commit(b, ledger.Command{Caller: &Admin, Submit: &ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: Size}}})
}

func (w *Wide) statusOf(site int, app string, state message.State) message.AppStatus {
	step := w.Pair(w.Names[site], app).Newest()
	return message.AppStatus{App: app, Generation: step.Generation, Intent: step.Hash, State: state, Release: step.Release.Short(), Healthy: 1, Replicas: 1}
}

// HearAll has every site report the newest generation of the first app, in batches of 16.
func (w *Wide) HearAll(b *testing.B, state message.State) {
	for first := 0; first < len(w.Names); first += 16 {
		var commands []ledger.Command
		for site := first; site < first+16; site++ {
			report := &w.reports[site]
			report.Epoch, report.Index, report.Time, report.Machines = 1, report.Index+1, report.Time+1, 3
			report.Apps[0] = w.statusOf(site, "app-00", state)
			report.Held = append(slices.DeleteFunc(report.Held, func(held digest.Short) bool { return held == report.Apps[0].Release }), report.Apps[0].Release)
			report.Stored = Size * int64(len(report.Held))
			commands = append(commands, ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: w.Names[site], Body: *report}})
		}
		w.Commit(b, commands...)
	}
}
