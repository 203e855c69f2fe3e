// Package record is what the lab witnessed in one run: record.jsonl.
package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// FileName is the record's name in a run's output directory.
const FileName = "record.jsonl"

// Kind says which of an Event's fields apply.
type Kind string

// The kinds of event, with their fields.
const (
	Run     Kind = "run"     // Mode, Speed, Seconds
	Saved   Kind = "saved"   // T, Line, Generation
	Refused Kind = "refused" // T, Line, Reason
	Hook    Kind = "hook"    // T, Cluster, App, Generation
	Start   Kind = "start"   // T, ID, Cluster, Machine, App, Generation, Version, Intact
	Stop    Kind = "stop"    // T, ID
	Shown   Kind = "shown"   // Asked, T, Cluster, App; and after a first report Generation, State, Observed
	// The simulator alone witnesses these.
	Hotfix     Kind = "hotfix"     // T, Line, Cluster, Generation: the first of an op's two
	Returned   Kind = "returned"   // T, Line, Cluster, Generation: the deploy that a rollback's answer named
	Undeployed Kind = "undeployed" // Asked (a vouching that may have lost commands), T, Cluster, App: status asks for a deploy
	Chosen     Kind = "chosen"     // T, Cluster, App, Generation, Version, On: what a hotfix's hook ran on
	Carried    Kind = "carried"    // Asked (the export), T (the import), Cluster
	Found      Kind = "found"      // T, Cluster, Machine, App, Generation, Writer (the oldest of the data)
	Purged     Kind = "purged"     // T, Cluster, Machine, App, Writer (the newest of the data)
	Held       Kind = "held"       // Asked (the crew's hold was confirmed), T (they began to lift it), Cluster
	Override   Kind = "override"   // T, Cluster: the crew has given up the silent keepers
	Roster     Kind = "roster"     // T, Cluster, Name (the keepers, as targets with spaces between), State (Proposed or Done)
	Grown      Kind = "grown"      // Asked, T (while a small cluster's nodes were given three controllers), Cluster
	Voters     Kind = "voters"     // T, Cluster, Name (the controllers that vote from now on, as in a roster)
	Seated     Kind = "seated"     // T, Cluster, Machine: that controller restarts, to take or leave a voter's place
	Damaged    Kind = "damaged"    // T, Cluster, Machine, App: a bit has flipped in that machine's copy of one of the app's releases
	Retired    Kind = "retired"    // T, Cluster, Machine: the crew has first seen that machine retired
	Backup     Kind = "backup"     // T: when the one that the ground is restored from was asked for
	Granted    Kind = "granted"    // T, From, To, Ends, Seconds: the contact that was to end then lasts so much longer
	Outcome    Kind = "outcome"    // T, Cluster, App, Generation, State: the ground's history, in the end

	Link    Kind = "link"    // From, To, Bytes
	Bill    Kind = "bill"    // T (the start of a day), From (a site), Name (its bearer), Bytes (both ways)
	Carrier Kind = "carrier" // Name, Bytes (from its hub), Over (those that its rate had no room for), Seconds (of transmitting)
	Relay   Kind = "relay"   // Name, PeakBytes
)

// The modes of a run.
const (
	Processes = "processes"
	Simulated = "simulated"
)

// The states of a roster.
const (
	Proposed = "proposed"
	Done     = "done"
)

// The states that the ground shows.
const (
	RollingOut = "rolling-out"
	Running    = "running"
	Failed     = "failed"
	Removed    = "removed"
	// Superseded is only in history.
	Superseded = "superseded"
)

// Event is one line. Times are seconds of fleet time on the lab's clock.
type Event struct {
	Kind Kind    `json:"ev"`
	T    float64 `json:"t"`

	Mode    string  `json:"mode"`
	Speed   float64 `json:"speed"`
	Seconds float64 `json:"seconds"`

	Line   int    `json:"line"`
	Reason string `json:"reason"`

	Cluster    string `json:"cluster"`
	App        string `json:"app"`
	Generation uint64 `json:"generation"`

	ID      string `json:"id"`
	Machine int    `json:"machine"`
	Version int    `json:"version"`
	Intact  bool   `json:"intact"`
	// On is set in a hotfix's start: the older version whose files have the settings, and perhaps the change, of Version.
	On *int `json:"on"`

	Writer uint64 `json:"writer"` // a generation that wrote to a data directory

	Asked    float64  `json:"asked"`
	State    string   `json:"state"` // empty before the first report
	Observed *float64 `json:"observed"`

	From  uint64  `json:"from"`
	To    uint64  `json:"to"`
	Bytes int64   `json:"bytes"`
	Over  int64   `json:"over"`
	Ends  float64 `json:"ends"`

	Name      string `json:"name"`
	PeakBytes int64  `json:"peak_bytes"`
}

// Seconds converts a time since the start to the record's unit, to the microsecond.
func Seconds(d time.Duration) float64 { return math.Floor(float64(d)/1e3) / 1e6 }

// fields lists the names and values that belong to the event's kind.
func (e Event) fields() []any {
	switch e.Kind {
	case Run:
		return []any{"mode", e.Mode, "speed", e.Speed, "seconds", e.Seconds}
	case Saved:
		return []any{"t", e.T, "line", e.Line, "generation", e.Generation}
	case Refused:
		return []any{"t", e.T, "line", e.Line, "reason", e.Reason}
	case Hook:
		return []any{"t", e.T, "cluster", e.Cluster, "app", e.App, "generation", e.Generation}
	case Start:
		fields := []any{"t", e.T, "id", e.ID, "cluster", e.Cluster, "machine", e.Machine, "app", e.App,
			"generation", e.Generation, "version", e.Version, "intact", e.Intact}
		if e.On != nil {
			fields = append(fields, "on", e.On)
		}
		return fields
	case Granted:
		return []any{"t", e.T, "from", e.From, "to", e.To, "ends", e.Ends, "seconds", e.Seconds}
	case Hotfix, Returned:
		return []any{"t", e.T, "line", e.Line, "cluster", e.Cluster, "generation", e.Generation}
	case Chosen:
		return []any{"t", e.T, "cluster", e.Cluster, "app", e.App, "generation", e.Generation, "version", e.Version, "on", e.On}
	case Stop:
		return []any{"t", e.T, "id", e.ID}
	case Shown:
		var generation, state any
		if e.State != "" {
			generation, state = e.Generation, e.State
		}
		return []any{"asked", e.Asked, "t", e.T, "cluster", e.Cluster, "app", e.App,
			"generation", generation, "state", state, "observed", e.Observed}
	case Carried, Held, Grown:
		return []any{"asked", e.Asked, "t", e.T, "cluster", e.Cluster}
	case Undeployed:
		return []any{"asked", e.Asked, "t", e.T, "cluster", e.Cluster, "app", e.App}
	case Found:
		return []any{"t", e.T, "cluster", e.Cluster, "machine", e.Machine, "app", e.App, "generation", e.Generation, "writer", e.Writer}
	case Purged:
		return []any{"t", e.T, "cluster", e.Cluster, "machine", e.Machine, "app", e.App, "writer", e.Writer}
	case Override:
		return []any{"t", e.T, "cluster", e.Cluster}
	case Roster:
		return []any{"t", e.T, "cluster", e.Cluster, "name", e.Name, "state", e.State}
	case Voters:
		return []any{"t", e.T, "cluster", e.Cluster, "name", e.Name}
	case Damaged:
		return []any{"t", e.T, "cluster", e.Cluster, "machine", e.Machine, "app", e.App}
	case Seated, Retired:
		return []any{"t", e.T, "cluster", e.Cluster, "machine", e.Machine}
	case Backup:
		return []any{"t", e.T}
	case Outcome:
		return []any{"t", e.T, "cluster", e.Cluster, "app", e.App, "generation", e.Generation, "state", e.State}
	case Link:
		return []any{"from", e.From, "to", e.To, "bytes", e.Bytes}
	case Bill:
		return []any{"t", e.T, "from", e.From, "name", e.Name, "bytes", e.Bytes}
	case Carrier:
		return []any{"name", e.Name, "bytes", e.Bytes, "over", e.Over, "seconds", e.Seconds}
	case Relay:
		return []any{"name", e.Name, "peak_bytes", e.PeakBytes}
	}
	return nil
}

// MarshalJSON writes only the fields of the event's kind, zero or not.
func (e Event) MarshalJSON() ([]byte, error) {
	line := fmt.Appendf(nil, `{"ev":"%s"`, e.Kind)
	for pair := range slices.Chunk(e.fields(), 2) {
		value, err := json.Marshal(pair[1])
		if err != nil {
			return nil, err
		}
		line = fmt.Appendf(line, `,"%s":%s`, pair[0], value)
	}
	return append(line, '}'), nil
}

// Log collects events. The zero Log is empty, and safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	events []Event
	// follower, if set, is told of each event before Add returns.
	follower func(...Event)
}

// Follow gives begin the events so far. Unless that fails, follower gets each later one.
func (l *Log) Follow(begin func([]Event) error, follower func(...Event)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	err := begin(l.events)
	if err == nil {
		l.follower = follower
	}
	return err
}

// Add appends an event. Events need not come in order of time.
func (l *Log) Add(e Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events, e)
	if l.follower != nil {
		l.follower(e)
	}
}

// Remove takes an event back.
func (l *Log) Remove(e Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = slices.DeleteFunc(slices.Clone(l.events), func(other Event) bool { return other == e })
}

// Events returns the events so far.
func (l *Log) Events() []Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.events)
}

// Write writes one event a line.
func Write(w io.Writer, events []Event) error {
	buffered := bufio.NewWriter(w)
	for _, e := range events {
		line, err := e.MarshalJSON()
		if err != nil {
			return err
		}
		if _, err := buffered.Write(append(line, '\n')); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// WriteFile writes a record to path.
func WriteFile(path string, events []Event) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(Write(file, events), file.Close())
}

// Parse reads a record. name appears in errors.
func Parse(name string, data []byte) ([]Event, error) {
	var events []Event
	number := 0
	for line := range bytes.Lines(data) {
		number++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, number, err)
		}
		if e.fields() == nil {
			return nil, fmt.Errorf("%s:%d: unknown event %q", name, number, e.Kind)
		}
		events = append(events, e)
	}
	return events, nil
}
