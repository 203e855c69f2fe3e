// Package ledgertest drives a ledger with no replica group, for tests.
package ledgertest

import (
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// App is the name that the helpers deploy under.
const App = "nav"

// Quota is each cluster's, and Size that of a release, of which Added is new.
const Quota, Size, Added = 1000, 100, 10

// Admin may do everything.
var Admin = api.Administrator("ada")

// Fixture is a founded ledger with the clusters a, b and c, of which a is the canary.
type Fixture struct {
	*ledger.Ledger
	State State
	Now   time.Time
	// Changed is called for each change, if it is set.
	Changed func(ledger.Change)
	reports uint64
}

// New founds a ledger at the highest level.
func New() *Fixture { return NewAt(level.Top) }

// NewAt founds a ledger with the ground at some level.
func NewAt(at level.Level) *Fixture {
	d := &Fixture{State: State{}, Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	d.Ledger = ledger.New(func(change ledger.Change) {
		if d.Changed != nil {
			d.Changed(change)
		}
	})
	d.Load(d.State)
	d.Do(ledger.Command{Found: &ledger.Founding{Fleet: Fleet(), AdminToken: digest.Of([]byte("first")), Charter: Charter(at)}})
	return d
}

// Charter has the sites of Fleet, all at one level.
func Charter(at level.Level) message.Charter {
	charter := message.Charter{Members: []message.Member{{Node: 1, Name: spec.GroundName, Role: message.Ground, Level: at}}}
	for _, cluster := range Fleet().Clusters {
		charter.Members = append(charter.Members, message.Member{Node: cluster.Node, Name: cluster.Name, Role: message.Cluster, Level: at})
	}
	return charter
}

// Fleet is the one that a fixture is founded with.
func Fleet() spec.Fleet {
	return spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: 1}, Clusters: []spec.Cluster{
		{Site: spec.Site{Name: "a", Node: 2}, Machines: 3, Quota: Quota, Labels: map[string]string{"ring": "canary"}},
		{Site: spec.Site{Name: "b", Node: 3}, Machines: 3, Quota: Quota, Labels: map[string]string{"ring": "main"}},
		{Site: spec.Site{Name: "c", Node: 4}, Machines: 3, Quota: Quota, Labels: map[string]string{"ring": "main"}},
	}}
}

// Commit takes an encoded command through the log, as the leader would.
func (d *Fixture) Commit(tx replica.Tx, command []byte) ledger.Result {
	if !d.Converted() {
		return d.Apply(tx, 0, command).(ledger.Result)
	}
	entries, results := d.Decide([]ledger.Undecided{{Command: command}})
	for _, entry := range entries {
		d.Apply(tx, 0, entry)
	}
	return results[0]
}

// Do applies a command. A report that names no version is this program's.
func (d *Fixture) Do(command ledger.Command) ledger.Result {
	if heard := command.Report; heard != nil && heard.Body.Version == "" {
		heard.Body.Program = level.Top
	}
	d.checkShared()
	command.Time = d.Now.Unix()
	result := d.Commit(d.State, command.Encode())
	if result.Fault != nil {
		panic(result.Fault)
	}
	return result
}

// Release names a version's content.
func Release(version int) digest.Sum { return digest.Of([]byte{byte(version), byte(version >> 8)}) }

// On targets clusters by name.
func On(clusters ...string) api.Targets { return api.Targets{Clusters: clusters} }

// Deploy is a submission of one version.
func Deploy(version int, clusters ...string) api.Submission {
	app := spec.DefaultApp()
	app.Command = []string{"./nav"}
	return api.Submission{Action: api.Deploy, App: App, Targets: On(clusters...), Release: Release(version), Spec: app}
}

// Act is a submission that needs no release.
func Act(action api.Action, clusters ...string) api.Submission {
	return api.Submission{Action: action, App: App, Targets: On(clusters...)}
}

// Submit submits as Admin.
func (d *Fixture) Submit(submission api.Submission) ledger.Result {
	return d.SubmitAs(Admin, submission, Size, Added)
}

// SubmitAs submits a release of a given size that adds some bytes to any other.
func (d *Fixture) SubmitAs(caller api.Caller, submission api.Submission, size, added int64) ledger.Result {
	submit := ledger.Submit{Submission: submission, Measure: ledger.Measure{Size: size}}
	if app := d.App(submission.App); app != nil {
		submit.Measure.Bases = d.Releases(app)
		submit.Measure.Added = slices.Repeat([]int64{added}, len(submit.Measure.Bases))
	}
	return d.Do(ledger.Command{Caller: &caller, Request: ledger.NewRequest(caller, submission.RequestID, submission), Submit: &submit})
}

// Hear applies a report as the cluster's newest.
func (d *Fixture) Hear(cluster string, report message.Report) {
	d.reports++
	report.Epoch, report.Index, report.Time = max(report.Epoch, 1), d.reports, d.Now.Unix()
	d.Do(ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: cluster, Body: report}})
}

// Report hears that a generation is in a state, and that some versions are held.
// The last of them is the one that runs.
func (d *Fixture) Report(cluster string, generation uint64, state message.State, held ...int) {
	status := message.AppStatus{App: App, Generation: generation, State: state, Healthy: 1, Replicas: 1}
	report := message.Report{Machines: 3, Heard: d.Reformed()}
	for _, version := range held {
		status.Release = Release(version).Short()
		report.Held = append(report.Held, status.Release)
	}
	report.Apps = []message.AppStatus{status}
	d.Hear(cluster, report)
}

// State is a key space in memory. It implements replica.Tx.
type State map[string][]byte

// Get implements disk.Reader.
func (s State) Get(key string) ([]byte, bool) { value, ok := s[key]; return value, ok }

// Scan implements disk.Reader.
func (s State) Scan(prefix string, visit func(key string, value []byte) bool) {
	s.ScanFrom(prefix, "", visit)
}

// ScanFrom implements disk.Reader.
func (s State) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	var keys []string
	for key := range s {
		if strings.HasPrefix(key, prefix) && key >= start {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if !visit(key, s[key]) {
			return
		}
	}
}

// Set implements replica.Tx.
func (s State) Set(key string, value []byte) { s[key] = value }

// Delete implements replica.Tx.
func (s State) Delete(key string) { delete(s, key) }
