package api

import (
	"fmt"
	"time"
)

// Runs sums up the runs of a job that has a schedule.
type Runs struct {
	Count    uint64 `json:"count"`
	Failures uint64 `json:"failures"`
	// Last is when the latest began.
	Last  time.Time `json:"last"`
	State string    `json:"state" enum:"starting,running,succeeded,failed,unknown"`
	// Failing is set from a run that did not succeed until one that does.
	Failing bool `json:"failing,omitempty"`
	// LastFailure is when the latest that did not succeed began, and Reason how it ended.
	LastFailure time.Time `json:"lastFailure,omitzero"`
	Reason      string    `json:"reason,omitempty"`
}

func (r *Runs) String() string {
	text := fmt.Sprintf("run %d, at %s: %s", r.Count, r.Last.Format(time.RFC3339), r.State)
	if r.Failures > 0 {
		text += fmt.Sprintf("; %d did not succeed, the latest at %s: %s", r.Failures, r.LastFailure.Format(time.RFC3339), r.Reason)
	}
	return text
}
