package api

import "time"

// Unix converts the seconds that the ground stores.
func Unix(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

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
	// Observed is null before the first report.
	Observed *Observed `json:"observed"`
	// ETA is when the desired generation should be running. It is null if it
	// has settled, or if no contact is planned.
	ETA *time.Time `json:"eta"`
	// Waiting lists newer generations that have arrived but not begun.
	Waiting []Waiting `json:"waiting,omitempty"`
	// Pending says what the desired generation waits for, until it has begun.
	Pending string `json:"pending,omitempty"`
	// Hold is the crew's reason, while they hold the app or the whole cluster.
	Hold string `json:"hold,omitempty"`
	// Halted is set if it will not begin until someone acts.
	Halted bool `json:"halted,omitempty"`
	// Paused is set by an operator, and Queued while its wave has not opened.
	Paused bool `json:"paused,omitempty"`
	Queued bool `json:"queued,omitempty"`
}

// Desired is the newest generation saved for a cluster.
type Desired struct {
	Generation uint64 `json:"generation"`
	// Release is empty for a removal, and for a rollback to the last good one.
	Release  string `json:"release"`
	Action   Action `json:"action"`
	Priority string `json:"priority"`
}

// Observed is what a cluster last reported of an app.
type Observed struct {
	// Generation is the newest that the cluster has begun to apply.
	Generation uint64    `json:"generation"`
	State      string    `json:"state" enum:"rolling-out,running,failed,removed"`
	Release    string    `json:"release"`
	Healthy    int       `json:"healthy"`
	Replicas   int       `json:"replicas"`
	Time       time.Time `json:"time"`
	AgeSeconds int64     `json:"ageSeconds"`
	// Overdue is set if, by the contact plan, a newer report should have come.
	Overdue bool `json:"overdue"`
	// Reason says why the generation failed, or what it waits for.
	Reason string `json:"reason,omitempty"`
	// Version is that of the site's reporting node, for the app lodestar.
	Version string `json:"version,omitempty"`
}

// Settled reports whether the generation has reached its outcome.
func (o *Observed) Settled() bool { return o != nil && o.State != StateRollingOut }

// Waiting is a generation that a cluster has but has not begun.
type Waiting struct {
	Generation uint64 `json:"generation"`
	Reason     string `json:"reason"`
}
