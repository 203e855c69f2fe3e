package turn

import (
	"time"

	"lodestar/internal/protocol/message"
)

// ClockDoubt is how far a cluster's time may be wrong, if no other node has seconded it.
const ClockDoubt = time.Hour

// Clock is the time of a View. It notes when any answer that depended on it may change.
type Clock struct {
	// Time is the cluster's, and Seconded is set if another node agrees with it.
	Time     time.Time
	Seconded bool
	// Elapsed is the time since the controller started.
	Elapsed time.Duration
	// LookAgain is how long the answers so far hold, or 0 for as long as there is no news.
	LookAgain time.Duration
}

// waits reports whether some time is left, and notes it.
func (c *Clock) waits(left time.Duration) bool {
	if left > 0 && (c.LookAgain == 0 || left < c.LookAgain) {
		c.LookAgain = left
	}
	return left > 0
}

// Reached reports whether a time, in Unix seconds, has come. It looks again
// within the hour, since the clock may be put right meanwhile.
func (c *Clock) Reached(when int64) bool {
	return when == 0 || !c.waits(min(time.Unix(when, 0).Sub(c.Time), time.Hour))
}

// Awaits says what in a calendar keeps some work from beginning now, if anything.
func (c *Clock) Awaits(calendar message.Calendar, work message.Work) (reason message.Reason, waits bool) {
	// The clock may be put right meanwhile, or be seconded.
	margin, patience := message.FreezeMargin, time.Hour
	if len(calendar.Freezes) > 0 && !c.Seconded {
		margin, patience = ClockDoubt, 10*time.Minute
	}
	begins, freeze := calendar.Admits(c.Time, work, margin)
	switch {
	case !c.waits(min(begins.Sub(c.Time), patience)):
		return 0, false
	case freeze.ID != 0:
		return message.ForFreeze, true
	}
	return message.ForWindow, true
}
