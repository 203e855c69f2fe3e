package spec

import (
	"time"

	"lodestar/internal/platform/yamlfile"
)

// Window is when an app's rollouts may take place: from each time of Cron, for a while.
type Window struct {
	Cron Schedule `cbor:"1,keyasint,omitempty" yaml:"cron" json:"cron"`
	For  Duration `cbor:"2,keyasint,omitempty" yaml:"for" json:"for"`
}

const (
	// startRoom is the least part of a window in which a rollout may begin. A change of leader takes far less.
	startRoom = 5 * time.Minute
	// batchSlack is allowed for stopping a batch of instances and starting the next.
	batchSlack    = 30 * time.Second
	longestWindow = Duration(31 * 24 * time.Hour)
)

// RolloutTime is how long a rollout should take at most on so many machines, if nothing fails.
func (a App) RolloutTime(machines int) (length time.Duration) {
	if a.RunsOnce() {
		a = a.AsRun()
	}
	if len(a.Hooks.BeforeRollout) > 0 {
		length = time.Duration(a.Hooks.Timeout)
	}
	replicas := machines
	if a.Replicas != All {
		replicas = min(int(a.Replicas), machines)
	}
	batch := a.Rollout.Batch(replicas)
	batches := max(1, (replicas+batch-1)/batch)
	return length + time.Duration(batches)*(time.Duration(a.Rollout.MinHealthy)+batchSlack)
}

// Holds reports whether a rollout of some length fits. Any fits where there is no window.
func (w Window) Holds(length time.Duration) bool {
	return w == Window{} || LeastWindow(length) <= w.For
}

// Admits is the first time, from some time on, at which a rollout may begin so as to end within
// the window. One that has outgrown it, as when machines were added, begins as the window opens.
func (w Window) Admits(from time.Time, length time.Duration) time.Time {
	if w == (Window{}) {
		return from
	}
	opens := w.next(from.Add(-max(time.Duration(w.For)-length, startRoom)))
	switch {
	case opens.IsZero(): // the library looks five years ahead
		return from.AddDate(4, 0, 0)
	case opens.After(from):
		return opens
	}
	return from
}

func (w Window) next(after time.Time) time.Time {
	return App{Schedule: w.Cron, Derived: Derived{BothDays: w.Cron.stepsOverDays()}}.NextRun(after)
}

func (a App) checkWindow() error {
	const path = "spec.rollout.window"
	w := a.Rollout.Window
	if w == (Window{}) {
		return nil
	}
	switch _, err := w.Cron.parse(false); {
	case err != nil:
		return yamlfile.Field(path+".cron", "%v", err)
	case w.next(time.Unix(0, 0)).IsZero():
		return yamlfile.Field(path+".cron", "no date matches %q, so the window would never open", w.Cron)
	case w.For > longestWindow:
		return yamlfile.Field(path+".for", "expected up to %v, not %v", longestWindow, w.For)
	case !w.Holds(a.RolloutTime(1)):
		return yamlfile.Field(path+".for", "a rollout needs at least %v, with minHealthy and any timeout of a hook or a job, and this is %v", LeastWindow(a.RolloutTime(1)), w.For)
	}
	return nil
}

// LeastWindow is the shortest window that Holds a rollout of some length.
func LeastWindow(length time.Duration) Duration { return Duration(length + startRoom) }
