// Package turn decides which of an app's waiting generations begins, and what the others wait for.
// Nothing here does anything but compute.
package turn

import (
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// StallAfter is how long a protected rollout may prove no instance before a
// newer generation displaces it after all.
const StallAfter = 15 * time.Minute

// urgentTrial is how long a hotfix waits for a deploy that has a healthy instance, whatever its minHealthy.
const urgentTrial = 3 * time.Minute

// View is what the leader knows that bears on one app's turns, at one moment.
type View struct {
	Clock
	// Record is the app's. It may have changes that Place does not have yet.
	Record *app.Record
	Place  *place.View
	Others Others

	Calendar message.Calendar
	Tickets  Tickets
	// Has reports whether a release is at hand.
	Has func(digest.Sum) bool
	// Barred is set while the site awaits the ground's word, OnHold while the crew holds
	// the app, and Fetching while a file is being fetched from its data.
	Barred, OnHold, Fetching bool
	// HookOpen is set if a machine may be running a hook that can still be stopped.
	HookOpen bool
	// BurstEnds is when generations cease to displace a protected one, as Clock.Elapsed counts.
	BurstEnds time.Duration
}

// Others answers for the apps that this one changes with, or whose Files it is or uses.
type Others interface {
	// Group is the members that an intent still waits for.
	Group(message.Intent) spec.Needs
	// TiedUp says what an intent waits for because of its Ties, if anything.
	TiedUp(message.Intent) (reason message.Reason, waits bool)
	// Outrun reports whether the Files that changed with the current generation have given way to later ones.
	Outrun() bool
	// StillJudging reports whether the users of the current Files keep an intent waiting.
	StillJudging(message.Intent) bool
}

// Next is the waiting intent to begin now: the newest that nothing holds back.
func (v *View) Next() (message.Intent, bool) {
	for _, intent := range slices.Backward(v.Record.Waiting) {
		if _, waits := v.Obstacle(intent); !waits {
			return intent, true
		}
	}
	return message.Intent{}, false
}

// Obstacle says what a waiting intent waits for, if anything.
func (v *View) Obstacle(intent message.Intent) (reason message.Reason, waits bool) {
	r, value := v.Record, &v.Place.Known
	intent = app.WithTarget(r, intent)
	intent.Paused = v.Tickets.Paused(r, value.Shut, intent, v.Reached)
	reason, waits = r.Obstacle(intent, v.Has, v.Reached)
	if waits {
		// The cancellation that it gives way to may be waiting for the calendar too.
		if calendar, untimely := v.untimely(intent); untimely && reason == message.ForRollout {
			reason = calendar
		}
		return reason, true
	}
	intent.Ties.Group = v.Others.Group(intent)
	tie, tied := v.Others.TiedUp(intent)
	hooked, mayHaveRun := r.RunsHook(intent), value.Floor.Bars(intent.Generation)
	// Its failure would let later generations pass a hook that may never have run.
	mustNotFail := intent.Required && intent.Spec.Hooks.OnUnknown != spec.Continue && intent.Generation > r.Floor.Settled
	switch {
	case hooked && !mayHaveRun && v.Place.InDoubt, v.Barred:
		return message.ForGround, true
	case hooked && mayHaveRun && mustNotFail:
		return message.ForDecision, true
	case v.OnHold:
		return message.ForCrew, true
	case intent.Purge && v.Fetching:
		return message.ForFetch, true
	case !intent.LastGood && !v.Place.NeedsMet(intent.Spec): // a hotfix keeps the needs of the version that runs
		return message.ForNeed, true
	case tied:
		return tie, true
	case v.awaitsUrgent(intent.Hotfix.Awaited()):
		return message.ForRollout, true
	case r.Hook != nil, value.Run.Runs.State == message.RunOpen, v.HookOpen:
		return message.ForHook, true
	case r.Phase.InProgress() && !r.Behind() && !v.yields(intent), r.JudgedByUsers() && v.Others.StillJudging(intent):
		return message.ForRollout, true
	}
	return v.untimelyInGroup(intent)
}

// awaitsUrgent reports whether the deploy that a hotfix awaits has yet to begin, and lacks at most its intent and its release,
// or is being tried. If the hotfix took that code untried, it would fail with it.
func (v *View) awaitsUrgent(generation uint64) bool {
	r := v.Record
	if generation <= max(r.Generation, r.Floor.Generation) {
		return generation == r.Generation && r.Phase.InProgress() && !r.Behind() && v.waits(v.Place.Progressed+trialOf(v.Place)-v.Elapsed)
	}
	at, filed := slices.BinarySearchFunc(r.Waiting, generation, app.ByGeneration)
	if !filed {
		return len(r.Waiting) < message.MostWaiting // or it has been dropped
	}
	arrived := *v
	arrived.Has = func(digest.Sum) bool { return true }
	_, waits := arrived.Obstacle(r.Waiting[at])
	v.Clock = arrived.Clock
	return !waits
}

// trialOf is how long a hotfix waits for the rollout under way to make progress.
func trialOf(v *place.View) time.Duration {
	version := v.Record.Version
	isHealthy := func(s *place.Slot) bool { return version != nil && s.Version == version.ID && s.Phase >= order.Healthy }
	if slices.ContainsFunc(v.Present(), isHealthy) {
		return urgentTrial
	}
	return StallAfter
}

// yields reports whether an unfinished generation gives way to a newer one.
func (v *View) yields(intent message.Intent) bool {
	r := v.Record
	protected := r.Phase == app.Reverting || r.Protected && v.Elapsed >= v.BurstEnds
	switch {
	case r.Phase == app.Removing:
		return false
	case r.Required && r.Phase != app.Reverting:
		if r.After(intent) >= r.Generation {
			return false
		} // it has been waived, and may still finish unless it stalls
	case intent.Remove, v.Others.Outrun():
		return true
	case r.Phase == app.Rolling && !intent.Rollback && intent.Hotfix.Awaited() != r.Generation && nearlyDone(v.Place):
	case r.Phase == app.Rolling && r.Good == nil: // there would be nothing to turn back to
	case intent.Rollback, !protected:
		return true
	}
	patience := StallAfter
	if r.Version != nil {
		patience += time.Duration(r.Version.Spec.Rollout.MinHealthy)
	}
	return !v.waits(v.Place.Progressed + patience - v.Elapsed)
}

// nearlyDone reports whether no instance is left of any other version, or on a machine that
// the rollout leaves, and at least one is healthy.
func nearlyDone(v *place.View) bool {
	version, slots := v.Record.Version, v.Present()
	left := func(s *place.Slot) bool {
		return s.Phase != order.Idle && (s.Version != version.ID || v.Misfit(version, s.Machine) != "")
	}
	return !slices.ContainsFunc(slots, left) && slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Phase >= order.Healthy })
}
