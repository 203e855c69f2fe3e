package api

import (
	"fmt"
	"time"
)

// Probation is that of a generation which runs, and which its cluster may yet fail.
type Probation struct {
	// Until is when it should end. It is null while it Waits.
	Until *time.Time `json:"until"`
	// LeftSeconds is the running time that it still needed when it was observed.
	LeftSeconds int64 `json:"leftSeconds"`
	// FallsBackTo is the generation whose release a failure would bring back, if any.
	FallsBackTo uint64 `json:"fallsBackTo,omitempty"`
	// Waits says why its time stands still, or why it has not ended although its time has.
	Waits string `json:"waits,omitempty"`
}

// String is empty for no probation.
func (p *Probation) String() string {
	if p == nil {
		return ""
	}
	text := "on probation, which waits: " + p.Waits
	if p.Until != nil {
		text = "on probation until " + p.Until.UTC().Format(time.RFC3339)
	}
	if p.FallsBackTo != 0 {
		text += fmt.Sprintf("; falls back to %d", p.FallsBackTo)
	}
	return text
}

// ProbationForecast is how long a cluster should have to judge a generation by itself.
type ProbationForecast struct {
	Ends time.Time `json:"ends"`
	// Rollback is the soonest that one could arrive, if it were ordered on the first report that the generation runs.
	Rollback *time.Time `json:"rollback,omitempty"`
	// UnattendedSeconds is the time from when it runs until Rollback.
	UnattendedSeconds int64 `json:"unattendedSeconds,omitempty"`
}
