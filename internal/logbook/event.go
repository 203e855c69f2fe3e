// Package logbook defines what a site tells the ground of its past: events and
// samples, the pages that hold them, and the parcels that carry pages.
//
// A machine's recorder keeps each entry until it is on a page that two controllers
// hold. A binder makes those pages, and sends them coarse to fine. Controllers and
// ground replicas keep them on shelves, which copy from each other. Nothing here
// goes through Raft, and nothing here decides what runs.
package logbook

import (
	"bytes"
	"strings"
)

// Kind says what an event is. The words are part of the wire format, and of the API.
type Kind string

// The kinds.
const (
	Exit          Kind = "exit"
	OutOfMemory   Kind = "out-of-memory"
	Unhealthy     Kind = "unhealthy"
	Healthy       Kind = "healthy"
	Outage        Kind = "outage"
	Run           Kind = "run"
	RunFailed     Kind = "run-failed"
	Restore       Kind = "restore"
	RestoreFailed Kind = "restore-failed"
	MachineDown   Kind = "machine-down"
	MachineUp     Kind = "machine-up"
	Crew          Kind = "crew"
	Duty          Kind = "duty"
	Warning       Kind = "warning"
	// Printed is a line that its app's file asks for, and Unsent stands for such lines that were only counted. Both are from level 4.
	Printed Kind = "printed"
	Unsent  Kind = "unsent"
	// Gap stands for events that were dropped.
	Gap Kind = "gap"
)

// OfLines reports whether an app can have as many such events as it likes. They give way to all others.
func (k Kind) OfLines() bool { return k == Printed || k == Unsent }

// Bounds on one event, in bytes.
const (
	LongestText = 300
	LongestTail = 1 << 10
)

// Event is something that happened at a site.
type Event struct {
	// Epoch is drawn by each process that records events, and Number counts them. One
	// event can be on two pages after a change of leader, and these show that.
	Epoch  uint64 `cbor:"1,keyasint"`
	Number uint64 `cbor:"2,keyasint"`
	// Time is in Unix seconds. Since is the start of an event that lasted until then.
	Time  int64 `cbor:"3,keyasint"`
	Since int64 `cbor:"4,keyasint,omitempty"`
	Kind  Kind  `cbor:"5,keyasint"`
	// Source is the node that it concerns, such as machine/3.
	Source     string `cbor:"6,keyasint,omitempty"`
	App        string `cbor:"7,keyasint,omitempty"`
	Generation uint64 `cbor:"8,keyasint,omitempty"`
	Text       string `cbor:"9,keyasint,omitempty"`
	// Tail is the last that the app printed, with its secrets masked. It need not be text.
	Tail []byte `cbor:"10,keyasint,omitempty"`
	// Request is the ground's that led to it, if any. Each leader that is given that may note it.
	Request uint64 `cbor:"820,keyasint,omitempty"`
	// Count is how many lines it stands for, or 0 if that is unknown.
	Count int `cbor:"625,keyasint,omitempty"`
}

// Clip cuts a text to some bytes, and makes it UTF-8.
func Clip(text string, longest int) string {
	if len(text) > longest {
		text = text[:longest-len("…")] + "…"
	}
	return strings.ToValidUTF8(text, "")
}

func (e Event) bounded() Event {
	e.Text, e.Tail = Clip(e.Text, LongestText), bytes.Clone(e.Tail[max(0, len(e.Tail)-LongestTail):])
	return e
}

// Entry is what a machine sends its leader: an event, or the readings of one moment.
type Entry struct {
	// Seq orders the entries of one start of the agent.
	Seq      uint64    `cbor:"1,keyasint"`
	Event    *Event    `cbor:"2,keyasint,omitempty"`
	Time     int64     `cbor:"3,keyasint,omitempty"`
	Readings []Reading `cbor:"4,keyasint,omitempty"`
}

// Ack lets a machine forget its entries up to Seq. Time is the leader's, in Unix seconds.
type Ack struct {
	Seq  uint64 `cbor:"1,keyasint,omitempty"`
	Time int64  `cbor:"2,keyasint"`
}
