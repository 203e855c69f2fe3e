package api

import "time"

// Page picks part of a list that goes newest first.
type Page struct {
	// From is the highest number wanted, and Limit the most entries. Zero
	// means the newest, and MaxPage.
	From  uint64
	Limit int
}

// MaxPage bounds the entries in one answer.
const MaxPage = 500

// Generation is one saved submission, and what came of it.
type Generation struct {
	Generation uint64    `json:"generation"`
	Action     Action    `json:"action"`
	By         string    `json:"by"`
	Time       time.Time `json:"time"`
	Message    string    `json:"message,omitempty"`
	Priority   string    `json:"priority"`
	Required   bool      `json:"required,omitempty"`
	Abandon    bool      `json:"abandon,omitempty"`
	// Change is the number of the one that it was saved in, if any.
	Change uint64 `json:"change,omitempty"`
	// Hotfix is set for the urgent one of two generations that were saved together.
	Hotfix bool `json:"hotfix,omitempty"`
	// Purge is set for a removal that deletes the data too.
	Purge bool `json:"purge,omitempty"`
	// Release is empty for a removal, or if it differs between the clusters.
	Release  string    `json:"release"`
	Version  string    `json:"version,omitempty"`
	Clusters []Outcome `json:"clusters"`
}

// The states that only an Outcome has.
const (
	StatePending    = "pending"
	StateSuperseded = "superseded"
	// StateReplaced is a generation that ran, and gave way to a later one while it was on probation.
	StateReplaced = "replaced"
	// StateUnknown is a generation that the cluster has passed, and may have run.
	StateUnknown = "unknown"
)

// Outcome is how far a generation came on one cluster.
type Outcome struct {
	Name    string `json:"name"`
	State   string `json:"state" enum:"pending,rolling-out,running,failed,removed,superseded,replaced,unknown"`
	Release string `json:"release"`
	Version string `json:"version,omitempty"`
	// Restores is the generation that a rollback brought back.
	Restores uint64 `json:"restores,omitempty"`
	Wave     int    `json:"wave,omitempty"`
	// Time is when it settled, by the cluster's clock.
	Time   *time.Time `json:"time"`
	Reason string     `json:"reason,omitempty"`
	// Wait is set while it is pending. Reason then says it in words.
	Wait  *Wait `json:"wait,omitempty"`
	Purge bool  `json:"purge,omitempty"`
	// PauseMissed is set if it began before its pause arrived.
	PauseMissed bool `json:"pauseMissed,omitempty"`
	// Aside marks a repeat that the cluster did not try, since it had failed there for a cause that its change does not touch.
	Aside bool `json:"aside,omitempty"`
	// Logs are from the instances and hooks that failed.
	Logs []Log `json:"logs,omitempty"`
}

// Log is the end of what an instance or a hook printed.
type Log struct {
	Machine int    `json:"machine"`
	Text    string `json:"text"`
	// Dropped counts the lines before Text.
	Dropped int64 `json:"dropped"`
}

// Journey is where an app's newest generation for a cluster is, as far as the
// ground knows.
type Journey struct {
	Status Status    `json:"status"`
	Saved  time.Time `json:"saved"`
	By     string    `json:"by"`
	// IntentArrived is set once the cluster has confirmed the intent. Until
	// then IntentDue is when the plan, or carried media, should bring it there.
	IntentArrived bool       `json:"intentArrived"`
	IntentDue     *time.Time `json:"intentDue"`
	// Problems are those of the whole cluster, in its own words.
	Problems []string `json:"problems,omitempty"`
	// After is a required generation that must settle first.
	After    uint64   `json:"after,omitempty"`
	Forecast Forecast `json:"forecast"`
	Places   []Place  `json:"places,omitempty"`
	Outcome  Outcome  `json:"outcome"`
}

// Place is how much of a release one site holds, or has been sent.
type Place struct {
	Name    string `json:"name"`
	Held    int64  `json:"held"`
	Sending int64  `json:"sending"`
	// AsOf is when the site last said what it holds.
	AsOf *time.Time `json:"asOf"`
}

// tookEffect reports whether the generation was rolled out. `wait` asks no more, so it does not wait for a probation.
func (o Outcome) tookEffect() bool {
	return o.State == StateRunning || o.State == StateReplaced || o.State == StateRemoved
}
