package usage

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// Never is the time of what has not happened.
const Never = time.Duration(math.MaxInt64 / 2)

// Log is what the simulator has witnessed so far. Each list is in order of time.
type Log struct {
	Now       time.Duration
	Given     []*Given
	Processes []*Process
	Deletions []Deletion
	Loads     []*Load
	Copies    []Copy
	Successes []Success
	Reports   []Report
	// Unsynced has each Process.Data that has not reached its disk.
	Unsynced map[int]bool
	// Looks has each cluster's.
	Looks  map[string][]Look
	Faults []scenario.Fault
	// AloneUntil is when each small cluster ceased to have a single voter.
	AloneUntil map[string]time.Duration
	// Overrides are when each cluster's crew gave up its silent keepers.
	Overrides map[string][]time.Duration
	// Near is set if every link is open all the time, towards the clusters at least.
	Near bool
	// Upgraded is set if Lodestar itself is upgraded, which restarts nodes as a fault does.
	Upgraded bool
	// The ground has forgotten what it saved from Backup until Restored.
	Backup, Restored time.Duration
	// Doubted is when it was last vouched for with a single log, and so could not know what it had forgotten.
	Doubted time.Duration
	Ground  Ground
}

// Given is a command that was given, and its answer.
type Given struct {
	Command
	// From is the first attempt. To is the answer, or Never.
	From, To time.Duration
	Refusal  string
	// Generation is the one that was saved or steered.
	Generation uint64
	// Needed is the generation of the other app that a deploy needs.
	Needed  uint64
	Targets []api.Target
	Request uint64
	// Freeze is the ID of the one that was saved.
	Freeze uint64
	// First is set on a copy of a hotfix's command, which stands for its first generation.
	First bool
	// With is the other deploy of its change, if there is one.
	With *Given
	// Again is set on a copy of a deploy's command, which stands for its repeat by a later change. It is the deploy's generation.
	Again uint64
}

func (g *Given) accepted() bool { return g.To != Never && g.Refusal == "" }

// Process is an instance, a hook or a job's run, as it saw itself.
type Process struct {
	Cluster, App string
	Machine      int
	Generation   uint64
	Version      int
	// Release is the short name, as a report has it.
	Release string
	// Once is set for a hook or a run.
	Once bool
	// Replica is empty unless it is stateful.
	Replica string
	// GPUs are those that it was told are its own.
	GPUs []string
	// Address is the other app's, if it was given one.
	Address string
	// Early is set if it is of a change whose other release, or a later one, was on none of the cluster's controllers.
	Early bool
	// Model is the version that it was given, if any, and ModelRelease its short name. Tainted is set if that has a flaw.
	Model        int
	ModelRelease string
	Tainted      bool
	// Flaw says what was wrong with its files or its environment.
	Flaw string
	// Data identifies its data directory's content, which it made unless Found is set.
	Data  int
	Found bool
	// Good is when it became healthy, or succeeded. Like Stopped and To, it may be Never.
	From, Good, To time.Duration
	// Stopped is when its agent told it to end.
	Stopped time.Duration
	// Restores is set if its spec has a restore.
	Restores bool
}

func (p *Process) String() string {
	kind := "an instance"
	if p.Once {
		kind = "a hook or run"
	} else if p.Replica != "" {
		kind = "replica " + p.Replica
	}
	return fmt.Sprintf("%s of version %d, generation %d, on machine %d", kind, p.Version, p.Generation, p.Machine)
}

func (p *Process) runsAt(t time.Duration) bool { return p.From <= t && t < p.To }

func (p *Process) servesAt(t time.Duration) bool {
	return !p.Once && p.Good <= t && t < min(p.Stopped, p.To)
}

// Deletion is the purge of a data directory, or its being set aside.
type Deletion struct {
	At           time.Duration
	Cluster, App string
	Data         int
	SetAside     bool
}

// Success is when the ground first showed that a generation was running.
type Success struct {
	At           time.Duration
	Cluster, App string
	Generation   uint64
}

// Report is when the ground first showed a cluster's status as of some time, by that cluster's clock.
type Report struct {
	At, AsOf time.Duration
	Cluster  string
}

// Look is what `site status` showed the crew, each minute from From until To.
type Look struct {
	From, To time.Duration
	Report   message.Report
}

func (l Look) app(name string) message.AppStatus {
	if at := slices.IndexFunc(l.Report.Apps, func(s message.AppStatus) bool { return s.App == name }); at >= 0 {
		return l.Report.Apps[at]
	}
	return message.AppStatus{}
}

// String has all that the rules read, so two looks that print the same are the same.
func (l Look) String() string {
	r := l.Report
	text := fmt.Sprintf("epoch %d, hold %q, drained %v, retired %v, down %v of %d, problems %q",
		r.Epoch, r.Hold, r.Drained.Members(), r.Retired.Members(), r.Down.Members(), r.Machines, r.Problems)
	text += fmt.Sprintf(", doubts %v, losses %v", r.Doubts, r.Losses)
	if r.Calendar.Version != 0 {
		text += fmt.Sprintf(", calendar %v", r.Calendar)
	}
	for _, name := range []string{Web, DB, Model} {
		if s := l.app(name); s.App != "" {
			text += fmt.Sprintf("; %s %s", name, describe(s))
		}
	}
	return text
}

func describe(s message.AppStatus) string {
	text := fmt.Sprintf("generation %d is %v with release %v, %d+%d of %d healthy, stuck %v, hold %q, note %q",
		s.Generation, s.State, s.Release, s.Healthy, s.Old, s.Replicas, s.Stuck, s.Hold, s.Note)
	if s.Probation.Open() {
		text += fmt.Sprintf(", on probation (%q)", s.Probation.Waits)
	} else if s.Cause == message.OnProbation {
		text += ", after its probation"
	}
	if s.Runs.Failing {
		text += ", its runs fail"
	}
	for _, w := range s.Waiting {
		text += fmt.Sprintf(", %d waits (%v)", w.Generation, w.Reason)
	}
	return text
}

// Ground is what the ground answered when it was last asked.
type Ground struct {
	Rows     []api.Status
	Alerts   []api.Alert
	History  map[string][]api.Generation
	Requests map[uint64]api.Request
}

// Trace has a line for each thing in the log, in order of time.
func (l *Log) Trace() string {
	type line struct {
		at   time.Duration
		text string
	}
	var lines []line
	add := func(at time.Duration, format string, args ...any) {
		if at != Never {
			lines = append(lines, line{at, fmt.Sprintf(format, args...)})
		}
	}
	for _, load := range l.Loads {
		add(load.From, "%s %s: start %v, on data %d (found: %v)", load.Cluster, load.App, load, load.Data, load.Found)
		add(load.Done, "%s %s: %v is done", load.Cluster, load.App, load)
	}
	for _, c := range l.Copies {
		add(c.At, "%s has taken %s, to restore from", c.Cluster, c.File)
	}
	for _, g := range l.Given {
		command, _ := json.Marshal(g.Command) // it has only plain fields
		add(g.From, "command %s", command)
		answer := fmt.Sprintf("generation %d, request %d", g.Generation, g.Request)
		for _, target := range g.Targets {
			answer += fmt.Sprintf("; %s gets %.8q, restores %d", target.Name, target.Release, target.Restores)
		}
		add(g.To, "answer to %s: %s", g.Verb, cmp.Or(g.Refusal, answer))
	}
	for _, p := range l.Processes {
		add(p.From, "%s %s: start %v, on data %d (found: %v) and model %d", p.Cluster, p.App, p, p.Data, p.Found, p.Model)
		add(p.To, "%s %s: end %v (told to: %v)", p.Cluster, p.App, p, p.Stopped != Never)
	}
	for _, d := range l.Deletions {
		add(d.At, "%s %s: data %d goes (set aside: %v)", d.Cluster, d.App, d.Data, d.SetAside)
	}
	for cluster, looks := range l.Looks {
		for _, look := range looks {
			add(look.From, "%s shows until %.0f: %v", cluster, look.To.Seconds(), look)
		}
	}
	for _, f := range l.Faults {
		add(f.At, "fault %v", f)
	}
	for _, row := range l.Ground.Rows {
		add(l.Now, "%s %s: the ground wants %d, pending %q, and has seen %+v", row.Cluster, row.App, row.Desired.Generation, row.Pending, row.Observed)
	}
	slices.SortFunc(lines, func(a, b line) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.text, a.text)) })
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "%10.3f %s\n", line.at.Seconds(), line.text)
	}
	return text.String()
}
