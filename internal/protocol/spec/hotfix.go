package spec

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/platform/yamlfile"
)

// Hotfix says which hotfix an app's urgent changes get when their submission names none.
type Hotfix string

// NoHotfix is the default, for which the empty value stands too.
const (
	NoHotfix  Hotfix = "never"
	OnRunning Hotfix = "running"
)

func (a App) checkHotfix() error {
	const field = "spec.rollout.hotfix"
	if a.Rollout.Hotfix == OnRunning && a.RunsOnce() {
		return yamlfile.Field(field, "a job with no schedule has no hotfix, which would run its old release again")
	}
	return oneOf(field, cmp.Or(a.Rollout.Hotfix, NoHotfix), NoHotfix, OnRunning)
}

// RunsOnce reports whether the app is a job with no schedule.
func (a App) RunsOnce() bool { return a.Job && a.Schedule == "" }

// RevertsWithGroup is false for an app that stays as it is when another of its group fails: its data may have changed, or it is a job that has run.
func (a App) RevertsWithGroup() bool {
	return !a.Stateful && !a.Derived.HasClaims && a.Rollout.OnFailure != Hold && !a.RunsOnce()
}

// TakesHotfix reports whether the app has anything running that a hotfix could be put on.
func (a App) TakesHotfix() bool { return !a.RunsOnce() && !a.IsFiles() }

// IsLike reports whether another is the same kind of service or schedule. Otherwise the settings of one may be wrong for the other.
func (a App) IsLike(other App) bool {
	sameKind := a.Runtime == other.Runtime && a.Stateful == other.Stateful && a.Job == other.Job
	return sameKind && !other.RunsOnce()
}

// Onto gives the app's settings to an older release, which ran as old says. Whatever names that release's
// files or depends on its code stays as it was: the command, the hooks, the restore, the health check, the metrics, the signal, the needs, the Files that it uses,
// and the paths of its volumes. CheckOnto says whether the result is sound.
// It is false unless the app IsLike the old one.
func (a App) Onto(old App) (App, bool) {
	if !a.IsLike(old) {
		return old, false
	}
	// The settings may refer to the address of an app that only the new release needs.
	for _, name := range slices.Sorted(maps.Keys(a.Needs)) {
		if _, needed := old.Needs[name]; !needed && !slices.Contains(a.Discover, name) {
			a.Discover = append(slices.Clip(a.Discover), name)
		}
	}
	// The new image may have a HOME that lasts, but the old one's data is where its settings put that.
	if _, chosen := a.Env["HOME"]; !chosen && a.Stateful && a.Runtime == Container && old.Env["HOME"] != "" {
		a.Env = maps.Collect(maps.All(a.Env))
		a.Env["HOME"] = old.Env["HOME"]
		a.Derived.FillsEnv = a.Derived.FillsEnv || old.Derived.FillsEnv
	}
	a.Command, a.Hooks, a.Health, a.Stop.Signal, a.Needs = old.Command, old.Hooks, old.Health, old.Stop.Signal, old.Needs
	a.Args, a.WorkingDir, a.Volumes = old.Args, old.WorkingDir, volumesOnto(a, old)
	a.Uses, a.Used, a.Stamp, a.Restore = old.Uses, old.Used, old.Stamp, old.Restore
	a.Metrics, a.Rollout.FailIf, a.Derived.Foreign = old.Metrics, old.Rollout.FailIf, old.Derived.Foreign
	a.Derived.HasClaims, a.Derived.Adapts = old.Derived.HasClaims, a.Derived.Adapts || old.Derived.Adapts
	a.Derived.LikeDocker = a.Derived.LikeDocker || old.Derived.LikeDocker
	return a, true
}

// WithoutCommands leaves out all that names a program in the release.
func (a App) WithoutCommands() App {
	a.Hooks.BeforeRollout, a.Health.Exec, a.Restore = nil, nil, Restore{}
	if a.Runtime == Process { // a container with no command must have one in its image
		a.Command = nil
	}
	return a
}
