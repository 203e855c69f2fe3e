package message

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/protocol/spec"
)

// FreezeMargin widens each end of a freeze, since no two clocks quite agree.
const FreezeMargin = time.Minute

// Calendar is when a cluster is frozen. The ground posts it, under the empty key, until a report
// has its Version. Intents, restarts and epochs carry it too, so none of those can overtake it.
type Calendar struct {
	// Version is 0 for a cluster that never had a freeze. A higher one replaces a lower one, but for Lost.
	Version uint64   `cbor:"1,keyasint,omitempty"`
	Freezes []Freeze `cbor:"2,keyasint,omitempty"`
	// Lost is set by a restored ground that has not heard the cluster since. It may lack
	// freezes whose IDs are above the first number, up to the second, and those stay.
	Lost [2]uint64 `cbor:"520,keyasint,omitzero"`
}

// Freeze is a time in which no generation begins, and no app is restarted on request.
type Freeze struct {
	_ struct{} `cbor:",toarray"`
	// ID is the Version that added it. From and Until are in Unix seconds.
	ID          uint64
	From, Until int64
}

// Merge returns the later of two calendars, with those of the other's freezes that it has Lost.
func (c Calendar) Merge(other Calendar) Calendar {
	if cmp.Or(cmp.Compare(other.Version, c.Version), cmp.Compare(other.Lost[1], c.Lost[1])) > 0 {
		c, other = other, c
	}
	for _, f := range other.Freezes {
		if c.Lost[0] < f.ID && f.ID <= c.Lost[1] && !c.Has(f.ID) {
			c.Freezes = append(slices.Clone(c.Freezes), f)
			slices.SortFunc(c.Freezes, func(a, b Freeze) int { return cmp.Compare(a.ID, b.ID) })
		}
	}
	return c
}

// Has reports whether it lists a freeze.
func (c Calendar) Has(id uint64) bool {
	return slices.ContainsFunc(c.Freezes, func(f Freeze) bool { return f.ID == id })
}

// Since leaves out the freezes that had ended by some time, in Unix seconds.
func (c Calendar) Since(now int64) Calendar {
	c.Freezes = slices.DeleteFunc(slices.Clone(c.Freezes), func(f Freeze) bool { return f.Until <= now })
	return c
}

// Work is a rollout or a restart, as a calendar sees it.
type Work struct {
	Length time.Duration
	Window spec.Window
	// Slack is how much longer it may take. That too must end before a freeze.
	Slack time.Duration
}

// SlackOf is what a member of a group adds to the group's Work.Slack.
func SlackOf(app spec.App) time.Duration {
	if !app.IsService() {
		return 0
	}
	return time.Duration(app.Rollout.Deadline)
}

// WorkOf is that of rolling a spec out on so many machines. Going back, or removing, waits for no window.
func WorkOf(app spec.App, machines int, keepsWindow bool) Work {
	work := Work{Length: app.RolloutTime(machines)}
	if keepsWindow {
		work.Window = app.Rollout.Window
	}
	return work
}

// RestartOf is that of a restart, which runs no hook.
func RestartOf(running spec.App, machines int) Work {
	running.Hooks.BeforeRollout = nil
	return WorkOf(running, machines, true)
}

// Admits is the first time, from some time on, at which work may begin: within its window, and so
// as to end before any freeze, each of which is widened by a margin. last is the last that it waits out.
func (c Calendar) Admits(from time.Time, work Work, margin time.Duration) (begins time.Time, last Freeze) {
	for {
		from = work.Window.Admits(from, work.Length)
		at := slices.IndexFunc(c.Freezes, func(f Freeze) bool {
			return from.Add(work.Length+work.Slack+margin).Unix() >= f.From && from.Add(-margin).Unix() < f.Until
		})
		if at < 0 {
			return from, last
		}
		last = c.Freezes[at]
		from = time.Unix(last.Until, 0).UTC().Add(margin)
	}
}
