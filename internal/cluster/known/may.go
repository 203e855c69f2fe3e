package known

import (
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Starts is what may start. All of it runs under Generation's number, and only
// on data that is newer than Purge.
type Starts struct {
	Generation, Purge uint64
	// Hook is the claim whose hook, or scheduled run, may start, or 0.
	Hook uint64
	// Own is the generation's version. Good is the last good one or, until the generation
	// has worked or failed, the one that it found serving. Either may be nil.
	Own, Good *order.Version
	// Left has the Lineage of each further version that may start again where it already is.
	Left []digest.Short
}

// May says what may start. It holds for a value that has just been recorded, or
// just been looked at if it is AtRest.
func (a App) May() Starts {
	begun, open := a.Begun, a.OpenClaims()
	may := Starts{Generation: begun.Generation, Purge: a.Purge}
	if begun.Generation < a.Floor.Generation || begun.Remove {
		return may
	}
	if verdict := a.LastVerdict(); !begun.Restored.Purged(verdict.Proven, a.Purge) {
		may.Good = a.Restarted(verdict.Good)
	}
	if serving := begun.Replaced.Serving(a.LastVerdict().Proven); serving != nil && !a.AtRest() && !a.Failed() {
		may.Good = a.Restarted(serving)
	}
	if a.Holds() && (!a.AtRest() || a.Held()) {
		may.Left = begun.Left
	}
	switch {
	case begun.Version == nil, a.Failed() && !a.Held():
	case a.HookOver() && len(open) == 0:
		may.Own = a.Restarted(begun.Version)
	case !a.HookOver() && !a.Failed() && len(open) == 1 && open[0].Generation == begun.Generation && !a.Floor.Bars(begun.Generation):
		may.Hook = open[0].ID
	}
	if run := a.Run; run.Runs.State == message.RunOpen && run.Claim.Generation == begun.Generation && len(open) == 0 {
		may.Hook = run.Claim.ID
	}
	return may
}

// LastVerdict is the Verdict, with Prior in the place of a Good that has turned out NeverGood,
// and with a Restored version in the place that its removal emptied.
func (a App) LastVerdict() Verdict {
	v := a.Verdict
	if v.Prior != nil && v.Proven == a.Begun.NeverGood {
		v.Good, v.Proven, v.Prior, v.PriorProven = v.Prior, v.PriorProven, nil, 0
	}
	if restored := a.Begun.Restored; v.Good == nil && restored.Good != nil {
		v.Good, v.Proven = restored.Good, restored.Proven
	}
	return v
}

// Allows reports whether an instance of a version may start.
func (s Starts) Allows(version digest.Short) bool {
	return s.Own != nil && s.Own.ID == version || s.Good != nil && s.Good.ID == version
}

// Leaves reports whether a machine may start again the version that it has, though that is neither Own nor Good.
func (s Starts) Leaves(version *order.Version) bool {
	return len(s.Left) > 0 && version != nil && slices.Contains(s.Left, Lineage(version))
}

// Lineage is a version's ID, whatever the requests to restart it and the Files that it was given.
func Lineage(version *order.Version) digest.Short {
	plain := version.Spec
	plain.Used = nil
	return order.NewVersion(version.Release, plain, 0).ID
}

// Holds reports whether the newest generation has onFailure: hold, and the crew has not reverted it.
func (a App) Holds() bool {
	return a.Begun.Version != nil && a.Begun.Version.Spec.Rollout.OnFailure == spec.Hold && (!a.Failed() || a.Held())
}

// AtRest reports whether the newest generation has settled.
func (a App) AtRest() bool { return a.Settled.Generation == a.Begun.Generation }

// Failed reports whether the newest generation has failed.
func (a App) Failed() bool { return a.Verdict.Failed && a.Verdict.Generation == a.Begun.Generation }

// Held reports whether it has failed, and its instances stay as they are.
func (a App) Held() bool { return a.AtRest() && a.Settled.Held && !a.Verdict.Reverted }

// HookOver reports whether the newest generation has no hook left to run.
func (a App) HookOver() bool {
	begun := a.Begun
	return begun.Version == nil || len(begun.Version.Spec.Hooks.BeforeRollout) == 0 || a.Over >= begun.Generation ||
		slices.ContainsFunc(a.Claims, func(c Claim) bool { return c.Generation == begun.Generation && c.State == Spent })
}

// OpenClaims lists the hooks that may be running.
func (a App) OpenClaims() []Claim {
	return slices.DeleteFunc(slices.Clone(a.Claims), func(c Claim) bool { return c.State != Open })
}

// Restarted is a version as the last request to restart the app has left it.
func (a App) Restarted(version *order.Version) *order.Version {
	if version == nil || version.Restart == a.Restart {
		return version
	}
	return order.NewVersion(version.Release, version.Spec, a.Restart)
}

// Alike reports whether two versions, which may be nil, differ only by a restart or in the Files that they were given.
func (a App) Alike(x, y *order.Version) bool {
	return order.SameButForFiles(a.Restarted(x), a.Restarted(y))
}
