package turn

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A generation may begin in time, and then wait for days, as for a machine that is off. While it has
// changed nothing, nothing is lost if it waits for the calendar again.

// IsTimed reports whether that goes for a waiting intent that is about to begin.
// A freeze must not fall between the members of a group, nor between their rollbacks.
func IsTimed(r *app.Record, intent message.Intent, reached func(when int64) bool) bool {
	isAlone := len(app.WithTarget(r, intent).Ties.Group) == 0 && (!intent.Rollback || len(r.Ties.Group) == 0)
	return isAlone && r.App != spec.SelfApp && !r.Behind() && !r.PassesCalendar(intent, reached)
}

// Late says what in a calendar the current generation waits for, if anything.
func (c *Clock) Late(v *place.View, calendar message.Calendar) (reason message.Reason, waits bool) {
	switch r := v.Record; {
	case r.Timed != r.Generation:
	case r.Phase == app.Removing && !isOrdered(v):
		return c.awaitsAgain(v, calendar, spec.App{})
	case r.Phase.Undecided() && !app.IsFiles(r.Version) && isUntouched(v):
		return c.awaitsAgain(v, calendar, r.Version.Spec)
	}
	return 0, false
}

// LateFor is Late for the current generation of some Files, and a settled service that has yet to be restarted on them.
func (c *Clock) LateFor(files *place.View, user *app.Record, calendar message.Calendar) (reason message.Reason, waits bool) {
	if !awaitsFiles(user, files.Record) {
		return 0, false
	}
	return c.awaitsAgain(files, calendar, user.Target().Spec.WithoutCommands())
}

// MayBeLateFor reports whether such a service has no machine now, and a calendar that may be shut when one returns.
func MayBeLateFor(files *app.Record, user *place.View, calendar message.Calendar) bool {
	if !awaitsFiles(user.Record, files) {
		return false
	}
	running := user.Record.Target()
	return (len(calendar.Freezes) > 0 || running.Spec.Rollout.Window.Cron != "") && !user.Placeable(running)
}

func awaitsFiles(user, files *app.Record) bool {
	isSettledService := !user.Phase.InProgress() && user.Target() != nil && user.Target().Spec.IsService()
	return files.Phase == app.Rolling && files.Timed == files.Generation && isSettledService && !user.Has(files)
}

// awaitsAgain is Awaits for the rollout of a spec, on behalf of a generation that has begun.
func (c *Clock) awaitsAgain(v *place.View, calendar message.Calendar, rolled spec.App) (reason message.Reason, waits bool) {
	r, work := v.Record, message.WorkOf(rolled, v.Size, !v.Record.Rollback)
	if c.Elapsed-v.Progressed < v.Grace() { // the time that machines take to get its release is no reason to miss a window
		work.Length = 0
	}
	for _, later := range r.Waiting {
		// These cannot pass a required generation, or a removal.
		if (r.Required || r.Phase == app.Removing) && later.BreaksFreeze && !later.Paused && c.Reached(later.NotBefore) {
			return 0, false
		} else if r.Required && later.Rollback {
			work.Window = spec.Window{}
		}
	}
	return c.Awaits(calendar, work)
}

// isUntouched reports whether the current generation has claimed no hook, and given no machine its version.
func isUntouched(v *place.View) bool {
	r := v.Record
	isUnplaced := len(r.Version.Spec.Hooks.BeforeRollout) == 0 && !r.Passed && !v.IsPlaced(r.Version)
	return app.NothingChanged(r) || r.Hook == nil && (r.Phase == app.Hooking || isUnplaced)
}

// isOrdered reports whether any machine is known to have had an order of the current generation.
func isOrdered(v *place.View) bool {
	for _, s := range v.Slots {
		if s != nil && s.Generation >= v.Record.Generation {
			return true
		}
	}
	return false
}
