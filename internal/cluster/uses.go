package cluster

import (
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// The user's side of `uses`. The Files' side is in files.go, and the rules of both in package app.

func usesOf(version *order.Version) []string {
	if version == nil {
		return nil
	}
	return version.Spec.Uses
}

// usedBy lists the apps here that an app's target uses.
func (c *Controller) usedBy(a *tracked) (used []*tracked) {
	for _, name := range usesOf(a.Record.Target()) {
		if files := c.apps[name]; files != nil {
			used = append(used, files)
		}
	}
	return used
}

// releasesInUse has the release of some Files that each user's last good version has.
func (c *Controller) releasesInUse(files string) map[string]digest.Sum {
	releases := map[string]digest.Sum{}
	for _, user := range c.sorted {
		if good := user.Record.Good; good != nil && !good.Spec.RunsOnce() && !good.Spec.Used[files].IsZero() {
			releases[user.Name] = good.Spec.Used[files]
		}
	}
	return releases
}

// awaitedUsers reports whether a version is of Files whose users the crew all holds, and that none was given. Those have not run.
func awaitedUsers(c *Controller, name string, files *order.Version) bool {
	if !app.IsFiles(files) {
		return false
	}
	users := slices.DeleteFunc(slices.Clone(c.sorted), func(user *tracked) bool { return !slices.Contains(usesOf(user.Record.Target()), name) })
	return len(users) > 0 && !slices.ContainsFunc(users, func(user *tracked) bool {
		return !c.controls.holds(user.Name) || user.Record.Target().Spec.Used[name] == files.Release
	})
}

// withholder gives some Files of which the site has none that a waiting intent's code goes with, or nil.
func (c *Controller) withholder(intent message.Intent) *tracked {
	user := c.apps[intent.App].Record
	for _, name := range app.UsesOf(user, intent) {
		if files := c.apps[name]; files != nil && app.Withholds(files.Record, user, intent, c.config.Depot.Has) {
			return files
		}
	}
	return nil
}

// awaitedFiles lists the releases of Files on which an app's newest waiting intent would begin.
func awaitedFiles(c *Controller, r *app.Record) (releases []digest.Sum) {
	if len(r.Waiting) == 0 {
		return nil
	}
	intent := r.Waiting[len(r.Waiting)-1]
	for _, name := range intent.Spec.Uses {
		files := c.apps[name]
		if files == nil {
			continue
		}
		if own := app.FilesFor(files.Record, r, intent, c.config.Depot.Has); own != nil {
			releases = append(releases, own.Release)
		}
	}
	return releases
}

// missedFiles says what some code waits for, if that is Files which no generation on its way brings. files may be nil.
func missedFiles(code spec.App, files *tracked) string {
	if files == nil {
		return ""
	}
	r := files.Record
	onTheirWay := len(r.Waiting) > 0 || r.Behind() || r.Generation < code.Stamp.With[files.Name].Through
	if onTheirWay || !app.IsFiles(r.Version) {
		return ""
	}
	return fmt.Sprintf("waits for the files of %s from its own commit, which this cluster lacks; roll those back too", files.Name)
}

// bind gives a record's versions their files, and reports whether that changed any.
func (c *Controller) bind(r *app.Record) bool {
	changed := r.Bind(app.Binding{
		Files: func(name string) *app.Record {
			if files := c.apps[name]; files != nil && !files.Record.Behind() {
				return files.Record
			}
			return nil
		},
		Fits: func(user *order.Version, name string, files *order.Version) bool {
			// An app whose own files are lost is down, and waits for nothing.
			present := user.Spec.Used[name]
			mayWait := files == c.apps[name].Record.Version && !present.IsZero() && !c.holdings.absent(present)
			waits := mayWait && (lateFiles(c, c.apps[name], r) != "" || !r.Phase.InProgress() && turn.MayBeLateFor(c.apps[name].Record, c.view(c.apps[r.App]), calendarOf(c)))
			return c.checkSignedFor(user, name, files) == nil && !waits
		},
		Has: c.config.Depot.Has, Lost: c.holdings.absent, OnHold: c.controls.holds(r.App),
	})
	if changed {
		r.NoteRebound(c.office.Fence.Epoch)
	}
	return changed
}

// followFiles brings an app level with the Files that it uses, and reports whether it has committed.
func (c *Controller) followFiles(a *tracked) bool {
	r := a.Record
	if len(usesOf(r.Version))+len(usesOf(r.Good)) == 0 || r.Hook != nil || r.Behind() || !c.office.CanRecord() {
		return false
	}
	used := c.usedBy(a)
	if next := r.Clone(); !defersFiles(used) && c.bind(next) && c.wouldStick(a, next) {
		c.commit(a, next, nil)
	} else if r.Unwatched() && (r.OnProbation() || slices.ContainsFunc(used, (*tracked).judgedByUsers)) {
		c.change(a, (*app.Record).WatchAfresh)
	}
	return a.committing
}

func (a *tracked) judgedByUsers() bool { return a.Record.JudgedByUsers() }

// defersFiles reports whether an app must keep its files for now, or it would get one of two that change together without the other.
func defersFiles(used []*tracked) bool {
	return slices.ContainsFunc(used, func(files *tracked) bool {
		lags := func(other *tracked) bool {
			ties, begun := files.Record.Ties, other.Record.Generation
			return begun < ties.Group[other.Name] || ties.Excludes[other.Name].Has(begun)
		}
		return files.committing || files.Record.Phase == app.Rolling && slices.ContainsFunc(used, lags)
	})
}

// isOutrun reports whether the Files that changed with an app's generation have given way to those of its next. They can
// no longer be gone back to, so it must not become the last good one in the time that the next takes to begin.
func (c *Controller) isOutrun(a *tracked) bool {
	return slices.ContainsFunc(c.usedBy(a), func(files *tracked) bool {
		return files.Record.Outran(a.Record) && !c.passed(files.Progressed, turn.StallAfter)
	})
}

// wouldStick is false if the keepers know of a later verdict than a record's, as an override can leave them. That would undo its binding each time.
func (c *Controller) wouldStick(a *tracked, next *app.Record) bool {
	learnt := next.Clone()
	learnt.Learn(next.Extend(a.Known), c.now())
	return app.IDOf(learnt.Version) == app.IDOf(next.Version) && app.IDOf(learnt.Good) == app.IDOf(next.Good)
}

// unbound names Files of which a version has no release yet, as after the cluster has lost its disks.
func unbound(version *order.Version) string {
	for _, name := range usesOf(version) {
		if version.Spec.Used[name].IsZero() {
			return name
		}
	}
	return ""
}

// filesNote says so if an app runs on other files than their app now has.
func (c *Controller) filesNote(a *tracked) string {
	for _, files := range c.usedBy(a) {
		switch target := files.Record.Target(); {
		case !app.IsFiles(target):
			return fmt.Sprintf("it keeps the last files of %s, which is no longer on this cluster as kind: Files", files.Name)
		case !files.Record.Phase.InProgress() && !a.Record.Target().Spec.RunsOnce() && a.Record.Target().Spec.Used[files.Name] != target.Release:
			return fmt.Sprintf("it keeps release %s of %s", a.Record.Target().Spec.Used[files.Name].Short(), files.Name)
		}
	}
	return ""
}
