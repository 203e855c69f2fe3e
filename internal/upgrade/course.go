package upgrade

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/digest"
	"lodestar/internal/message"
	"lodestar/internal/spec"
)

const (
	// keptOutcomes is how many earlier generations each report repeats, in
	// place of waiting for a receipt.
	keptOutcomes = 3
	longestNote  = 240
)

// Course is how far a relay or the ground has come with its program. It does
// for them what a controller's rollout does for a cluster.
type Course struct {
	Status message.AppStatus `cbor:"1,keyasint,omitzero"`
	// Current is the generation that has begun, and Good the last that proved itself.
	Current message.Intent `cbor:"2,keyasint,omitzero"`
	Good    message.Intent `cbor:"3,keyasint,omitzero"`
	// Waiting holds the newer intents, oldest first.
	Waiting []message.Intent `cbor:"4,keyasint,omitempty"`
}

// Member is one of a site's nodes, or why it cannot be asked.
type Member struct {
	Name   string
	Status Status
	Err    error
}

// Accept files an intent. One that is not newer than what has begun does nothing.
func (c *Course) Accept(intent message.Intent) {
	at, known := slices.BinarySearchFunc(c.Waiting, intent.Generation, func(w message.Intent, generation uint64) int {
		return cmp.Compare(w.Generation, generation)
	})
	switch {
	case known && intent.Revision > c.Waiting[at].Revision:
		c.Waiting[at] = intent
	case !known && intent.Generation > c.Status.Generation:
		c.Waiting = slices.Insert(c.Waiting, at, intent)
	}
}

// Want is the program to run. It is false until a generation has begun.
func (c *Course) Want() (Want, bool) {
	target := c.Current
	if target.LastGood || c.Status.State == message.Failed {
		target = c.Good
	}
	return Want{Release: target.Release, Generation: c.Status.Generation, Spec: target.Spec}, c.Status.Generation > 0
}

// AtRest reports whether every member runs what it should, and nothing waits.
func (c *Course) AtRest() bool {
	return c.Status.State.Settled() && c.Status.Healthy == c.Status.Replicas && len(c.Waiting) == 0
}

// Intents lists those whose releases may yet run, the newest last.
func (c *Course) Intents() []message.Intent {
	return append([]message.Intent{c.Good, c.Current}, c.Waiting...)
}

// Step begins the newest generation that can begin, and judges the current one
// by the site's members. now is in Unix seconds.
func (c *Course) Step(now int64, has func(digest.Sum) bool, members []Member) {
	c.judge(members)
	for at, intent := range slices.Backward(c.Waiting) {
		if _, waits := c.obstacle(intent, now, has); !waits {
			c.Waiting = c.Waiting[at+1:]
			c.begin(intent, now)
			c.judge(members)
			break
		}
	}
	c.Status.App, c.Status.Waiting = spec.SelfApp, nil
	for _, intent := range c.Waiting {
		reason, _ := c.obstacle(intent, now, has)
		c.Status.Waiting = append(c.Status.Waiting, message.Waiting{Generation: intent.Generation, Reason: reason, Revision: intent.Revision})
	}
}

func (c *Course) obstacle(intent message.Intent, now int64, has func(digest.Sum) bool) (_ message.Reason, waits bool) {
	switch {
	case !intent.Release.IsZero() && !has(intent.Release):
		return message.ForRelease, true
	case intent.Paused:
		return message.ForResume, true
	case intent.NotBefore > now:
		return message.ForTime, true
	case intent.After > c.Status.Generation, intent.After == c.Status.Generation && c.Status.State == message.RollingOut:
		return message.ForRequired, true
	}
	return message.ForRollout, false
}

func (c *Course) begin(intent message.Intent, now int64) {
	outcomes := c.Status.Outcomes
	if s := c.Status; s.State.Settled() {
		outcomes = append(slices.Clone(outcomes[max(0, len(outcomes)+1-keptOutcomes):]), message.Outcome{Generation: s.Generation, State: s.State, Time: now, Note: s.Note})
	}
	c.Current = intent
	c.Status = message.AppStatus{Generation: intent.Generation, Intent: intent.Hash(), State: message.RollingOut, Outcomes: outcomes}
}

func (c *Course) judge(members []Member) {
	want, begun := c.Want()
	if !begun {
		return
	}
	s, rolling, lagging := &c.Status, c.Status.State == message.RollingOut, ""
	s.Release, s.Healthy, s.Replicas = want.Release.Short(), 0, len(members)
	for _, m := range members {
		switch failure := m.Status.Failure; {
		case m.Err != nil:
			lagging = m.Err.Error()
		case m.Status.Settled && m.Status.Release == want.Release:
			s.Healthy++
		case rolling && failure.bars(want.Release, want.Generation):
			s.State, s.Note = message.Failed, failure.note(m.Name)
			c.judge(members)
			return
		case lagging == "":
			lagging = m.Name + " has not yet proved the new program"
		}
	}
	if !rolling {
		return
	}
	switch s.Note = lagging; {
	case lagging != "":
	case c.Current.Remove:
		s.State, c.Good = message.Removed, message.Intent{}
	case c.Current.LastGood:
		s.State = message.Running
	default:
		s.State, c.Good = message.Running, c.Current
	}
}

// note is short, since a relay repeats it in every stock.
func (f *Failure) note(member string) string {
	note := fmt.Sprintf("%s went back: %s", member, f.Problem)
	if output := strings.TrimSpace(string(f.Output)); output != "" {
		note += "; it last printed: " + output[strings.LastIndexByte(output, '\n')+1:]
	}
	return strings.ToValidUTF8(note[:min(len(note), longestNote)], "")
}

// Report tells of the course. held lists the releases that are whole and kept.
func (c *Course) Report(held []digest.Sum) (report message.Report) {
	if c.Status.Generation > 0 || len(c.Status.Waiting) > 0 {
		report.Apps = []message.AppStatus{c.Status}
	}
	for _, release := range held {
		report.Held = append(report.Held, release.Short())
	}
	return report
}
