package app

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A spec only names the Files that it uses. The cluster binds each version to releases of those, in Spec.Used,
// which is part of the version's ID. So new files replace instances as a restart does, with no new generation of the user.

// IsFiles reports whether a version is a release for others to use.
func IsFiles(version *order.Version) bool { return version != nil && version.Spec.IsFiles() }

// Binding is what a user's versions are bound by.
type Binding struct {
	// Files gives the record of an app that is used, or nil.
	Files func(name string) *Record
	// Fits is false if a user may not be given a version of some Files.
	Fits func(user *order.Version, name string, files *order.Version) bool
	// Has reports whether a release is at hand, and Lost whether it is nowhere on the site.
	Has, Lost func(digest.Sum) bool
	// OnHold is set while the crew holds the user.
	OnHold bool
}

// Bind gives the versions that may start the files that they should have now, and reports whether that changed any.
func (r *Record) Bind(b Binding) bool {
	version, good, serving := r.Version, r.Good, Serving(r)
	switch {
	case r.Phase == Held: // its instances stay as they are
	case r.Phase.TurnedBack():
		r.Good = r.bound(b, r.Good, r.GoodOrigin())
	case r.Phase == Running:
		r.Version = r.bound(b, r.Version, r.TargetOrigin())
		if r.Version != version {
			r.Good = r.Version
		}
	case r.Phase.Undecided():
		r.Version, r.Good = r.bound(b, r.Version, r.TargetOrigin()), r.bound(b, r.Good, r.GoodOrigin())
		r.Replaced = r.Replaced.With(func(ran known.Ran) *order.Version {
			if ran.Version != serving {
				return ran.Version
			}
			return r.bound(b, serving, ran.Origin)
		})
	}
	return r.Version != version || r.Good != good || Serving(r) != serving
}

func (r *Record) bound(b Binding, version *order.Version, origin uint64) *order.Version {
	if version == nil || len(version.Spec.Uses) == 0 {
		return version
	}
	if yetToRun := r.Phase == Hooking && version == r.Version; version.Spec.RunsOnce() && !yetToRun {
		return version
	}
	used := map[string]digest.Sum{}
	maps.Copy(used, version.Spec.Used)
	for _, name := range version.Spec.Uses {
		files := b.Files(name)
		if files == nil {
			continue
		}
		present := used[name]
		offered := matchOf(files, r, version, origin).choose(present, b)
		if remnant, kept := files.remnant(r.App, offered); kept && !present.IsZero() && !b.Lost(remnant) {
			used[name] = remnant
		} else if IsFiles(offered) && used[name] != offered.Release && b.Fits(version, name, offered) {
			used[name] = offered.Release
		}
	}
	return version.Using(used)
}

// ReturnsToServed reports whether the generation is a rollback to a version that has been good here.
func (r *Record) ReturnsToServed() bool { return r.Rollback && r.HasServed(r.Version) }

// Follows reports whether the app is to be given whatever generation of some Files comes to run.
func (r *Record) Follows(files *Record) bool {
	target := r.Target()
	if target == nil || r.Phase == Held || r.Behind() || target.Spec.RunsOnce() {
		return false
	}
	_, uses := target.Spec.Used[files.App]
	return uses && matchOf(files, r, target, r.TargetOrigin()).takesCurrent()
}

// WillFollow reports whether the app has yet to come back after a loss, and will then be the one to try a new release of some Files.
func (r *Record) WillFollow(files *Record) bool {
	if r.Phase != Unborn && !r.Behind() || r.Good == nil || !r.Good.Spec.IsService() || !files.hasOtherRelease() {
		return false
	}
	return slices.Contains(r.Good.Spec.Uses, files.App) && matchOf(files, r, r.Good, r.GoodOrigin()).takesCurrent()
}

func (r *Record) hasOtherRelease() bool {
	fallback := r.Fallback()
	return IsFiles(fallback) && fallback.Release != r.Version.Release
}

func (r *Record) hasOtherReleaseFor(user string) bool {
	remnant, kept := r.remnants()[user]
	return r.hasOtherRelease() || kept && remnant != r.Version.Release
}

// CannotTry reports whether the app uses some Files, and cannot judge their new release, since its own failure is left in place.
func (r *Record) CannotTry(files *Record) bool {
	if r.Phase != Held || r.Behind() || files.Rollback || !files.hasOtherReleaseFor(r.App) || files.Ties.Group[r.App] != 0 {
		return false
	}
	return slices.ContainsFunc([]*order.Version{r.Version, r.Good}, func(version *order.Version) bool {
		return version != nil && version.Spec.IsService() && slices.Contains(version.Spec.Uses, files.App)
	})
}

// AwaitsPartner reports whether these Files changed together with a user, which has yet to succeed on them. Nothing else
// has tried them for that user, so they must not become what later Files fall back to.
func (r *Record) AwaitsPartner(user *Record) bool {
	member, uses := r.Ties.Group[user.App], func(app spec.App) bool { return slices.Contains(app.Uses, r.App) }
	isUser := user.Target() != nil && uses(user.Target().Spec) || slices.ContainsFunc(user.Waiting, func(w message.Intent) bool { return uses(w.Spec) })
	succeeded := user.HasBegun(member) && !user.Phase.Undecided() && !user.OnProbation()
	putBack := user.Phase == Running && !user.Rollback && user.Version.Spec.Lacks.Has(member) // nothing is left to try them
	return member != 0 && isUser && !succeeded && !putBack && r.hasOtherRelease()
}

// Outran reports whether these Files have dropped the generation that changed with a user, for one that the user's next awaits.
func (r *Record) Outran(user *Record) bool {
	member := user.Ties.Group[r.App]
	if member == 0 || r.NeverGood < member || r.Rollback || !r.JudgedByUsers() {
		return false
	}
	unproven := user.Phase == Rolling && !user.Required && !user.Version.Spec.RunsOnce() || user.OnProbation()
	return unproven && slices.ContainsFunc(user.Waiting, func(w message.Intent) bool { return w.Ties.Awaits[r.App] > r.NeverGood })
}

// Has reports whether a user that Follows some Files has been given their current generation.
func (r *Record) Has(files *Record) bool {
	return r.Target().Spec.Used[files.App] == files.Version.Release
}

// JudgedByUsers reports whether the generation is of Files, and its users have yet to show that those work.
func (r *Record) JudgedByUsers() bool {
	return IsFiles(r.Version) && (r.Phase == Rolling || r.OnProbation())
}

// AnswersFor reports whether a user's trouble is held against these Files. It is if nothing else has
// changed with them there, and they have other files to go back to.
func (r *Record) AnswersFor(user *Record) bool {
	if !r.JudgedByUsers() || r.Phase == Rolling && r.ReturnsToServed() || r.Ties.Group[user.App] != 0 {
		return false
	}
	return r.hasOtherReleaseFor(user.App) && !user.Phase.InProgress() && user.Follows(r) && user.Has(r)
}

// Unwatched reports whether a settled user with a probation has not been watched since it was last given files.
func (r *Record) Unwatched() bool {
	settled := (r.Phase == Running || r.Phase == Failed) && r.Target() != nil
	return settled && len(r.Target().Spec.Uses) > 0 && r.Target().Spec.Rollout.Probation > 0 && r.Progress().Rebound != r.Rebound
}

// WatchAfresh begins an Unwatched user's own probation again, or else one on behalf of its files.
func (r *Record) WatchAfresh() {
	if r.OnProbation() {
		r.enterStage(known.Trying)
	} else {
		r.enterStage(known.Vetting)
	}
}

// NoteRebound follows a Bind that has changed something. The epoch puts it after whatever an old disk may bring back.
func (r *Record) NoteRebound(epoch uint64) {
	r.Rebound = message.Change{Epoch: max(epoch, r.Rebound.Epoch), Revision: r.Rebound.Revision + 1}
}
