package api

import (
	"fmt"
	"time"
)

// Unix converts the seconds that the ground stores.
func Unix(seconds int64) time.Time {
	return time.Unix(min(max(seconds, earliest.Unix()), latest.Unix()), 0).UTC()
}

// Query picks apps and clusters. What it leaves empty matches everything.
type Query struct {
	App     string
	Targets Targets
	// NoForecast leaves every ETA null, which makes a large read cheaper.
	NoForecast bool
}

// The states of an observed generation. All but RollingOut are settled.
const (
	StateRollingOut = "rolling-out"
	StateRunning    = "running"
	StateFailed     = "failed"
	StateRemoved    = "removed"
)

// Status is one app on one cluster.
type Status struct {
	App     string  `json:"app"`
	Cluster string  `json:"cluster"`
	Desired Desired `json:"desired"`
	// Observed is null until a report shows that a generation has begun.
	Observed *Observed `json:"observed"`
	// Reported is set in its place from the cluster's last report, if a first generation waits or that report is overdue.
	Reported *Sighting `json:"reported,omitempty"`
	// ETA is when the desired generation should be running. It is null if it
	// has settled, if no contact is planned, or if a relay on the way is silent.
	ETA *time.Time `json:"eta"`
	// Waiting lists newer generations that have arrived but not begun.
	Waiting []Waiting `json:"waiting,omitempty"`
	// Wait is what the desired generation waits for, until it has begun. Pending says it in words.
	Wait    *Wait  `json:"wait,omitempty"`
	Pending string `json:"pending,omitempty"`
	// Behind is the required generation that must settle first, unless it is waived.
	Behind uint64 `json:"behind,omitempty"`
	// Before are the older generations that are still to start, while the desired one is staged or paused.
	Before []Earlier `json:"before,omitempty"`
	// Frozen is set if the generation waits, or will when it arrives, for a freeze to end or for its window.
	Frozen bool `json:"frozen,omitempty"`
	// Hold is the crew's reason, while they hold the app or the whole cluster.
	Hold string `json:"hold,omitempty"`
	// Halted is set if it will not begin until someone acts.
	Halted bool `json:"halted,omitempty"`
	// Paused is set by an operator, and Queued while its wave has not opened.
	Paused bool `json:"paused,omitempty"`
	Queued bool `json:"queued,omitempty"`
	// PauseMissed is set if it began before its pause arrived.
	PauseMissed bool `json:"pauseMissed,omitempty"`
	// Team is the one that the app's spec names.
	Team string `json:"team,omitempty"`
	// Job is set for an app that runs to its end, and Scheduled if it does so on a schedule.
	Job       bool `json:"job,omitempty"`
	Scheduled bool `json:"scheduled,omitempty"`
	// Files is set for a release that other apps use, and that runs nothing itself.
	Files   bool    `json:"files,omitempty"`
	Verdict Verdict `json:"verdict,omitzero"`
}

// SetWait sets Wait, and the fields that repeat it.
func (s *Status) SetWait(wait Wait) {
	s.Wait, s.Pending, s.Halted = wait.OrNil(), wait.String(), wait.Halted
}

// HeardAt is the row after a newer report of its cluster that says the same of the app.
func (s Status) HeardAt(report Sighting) Status {
	if s.Observed != nil {
		s.Observed = new(*s.Observed)
		s.Observed.Time, s.Observed.Overdue = report.Time, report.Overdue
	} else if s.Reported != nil {
		s.Reported = &report
	}
	return s
}

// Aged is the row with its age as of a later time of the ground's.
func (s Status) Aged(now time.Time) Status {
	if s.Observed != nil {
		s.Observed = new(*s.Observed)
		s.Observed.AgeSeconds = max(0, now.Unix()-s.Observed.Time.Unix())
	} else if s.Reported != nil {
		s.Reported = &Sighting{Time: s.Reported.Time, AgeSeconds: max(0, now.Unix()-s.Reported.Time.Unix()), Overdue: s.Reported.Overdue}
	}
	return s
}

// Desired is the newest generation saved for a cluster. It is 0 for an app that the ground has lost.
type Desired struct {
	Generation uint64 `json:"generation"`
	// Release is empty for a removal, and for a rollback to the last good one.
	Release  string `json:"release"`
	Version  string `json:"version,omitempty"`
	Action   Action `json:"action"`
	Priority string `json:"priority"`
	// Removal is set if it stops the app, as the rollback or cancellation of a first install does too.
	Removal bool `json:"removal,omitempty"`
	// Purge is set for a removal that deletes the data too.
	Purge bool `json:"purge,omitempty"`
}

// Observed is what a cluster last reported of an app.
type Observed struct {
	// Generation is the newest that the cluster has begun to apply.
	Generation uint64 `json:"generation"`
	State      string `json:"state" enum:"rolling-out,running,failed,removed"`
	Release    string `json:"release"`
	// Healthy counts the healthy instances of Release. Behind a stuck upgrade it is Serving, since the older ones are there to stay.
	Healthy    int       `json:"healthy"`
	Replicas   int       `json:"replicas"`
	Time       time.Time `json:"time"`
	AgeSeconds int64     `json:"ageSeconds"`
	// Runs is set for a job with a schedule, once it has run.
	Runs *Runs `json:"runs,omitempty"`
	// Probation is set while the cluster may yet fail a generation that is running.
	Probation *Probation `json:"probation,omitempty"`
	// Restarts is set once an instance of what runs has ended unasked.
	Restarts *Restarts `json:"restarts,omitempty"`
	// Stuck is set if the rollout cannot go on by itself.
	Stuck bool `json:"stuck,omitempty"`
	// Unpurged is set while some machine may still have the data of the last purge.
	Unpurged bool `json:"unpurged,omitempty"`
	// Lagging lists the standbys that have yet to follow an upgrade of Lodestar, or its removal. They do once that has settled.
	Lagging []int `json:"lagging,omitempty"`
	// Old counts the healthy instances of earlier generations that are still up.
	Old int `json:"old,omitempty"`
	// Serving counts the healthy instances of any generation.
	Serving int `json:"serving"`
	// Overdue is set if, by the contact plan, a newer report should have come.
	Overdue bool `json:"overdue"`
	// Reason says why the generation failed, what it waits for, or why instances are unhealthy.
	Reason string `json:"reason,omitempty"`
	// Version is the release's metadata.version. For the app lodestar, it is that of the site's reporting node.
	Version string `json:"version,omitempty"`
}

// Settled reports whether the generation has reached its outcome.
func (o *Observed) Settled() bool { return o != nil && o.State != StateRollingOut }

// Condition is State, unless a generation that succeeded has since lost some of
// its instances, and is "degraded", or all, and is "down".
func (o *Observed) Condition() string {
	switch {
	case o.State != StateRunning || o.Healthy >= o.Replicas:
		return o.State
	case o.Healthy == 0:
		return StateDown
	}
	return StateDegraded
}

// Ailment describes an app that is degraded or down, and is otherwise empty.
func (o *Observed) Ailment() string {
	if o == nil || o.Condition() == o.State {
		return ""
	}
	text := fmt.Sprintf("%s, with %d of %d healthy", o.Condition(), o.Healthy, o.Replicas)
	if o.Reason != "" {
		text += ": " + o.Reason
	}
	return text
}

// Remnant describes the instances of earlier generations, and is empty if none is up.
func (o *Observed) Remnant() string {
	if o == nil || o.Old == 0 {
		return ""
	}
	return fmt.Sprintf("older instances still up: %d", o.Old)
}

// Waiting is a generation that a cluster has but has not begun.
type Waiting struct {
	Generation uint64 `json:"generation"`
	Reason     string `json:"reason"`
}

// Earlier is a generation that has not begun, and that a newer one has not replaced. It is paused and resumed by its own number.
type Earlier struct {
	Generation uint64 `json:"generation"`
	Paused     bool   `json:"paused,omitempty"`
}
