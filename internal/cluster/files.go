package cluster

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/turn"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// jury judges a generation of Files, which has no instance of its own, by the apps that use it. It rolls
// until they have proven themselves on it, and is then on probation for as long as any of them is watched.
// It stores nothing, so any leader comes to the same.
type jury struct {
	c     *Controller
	files *tracked
	users []*tracked
}

// juryOf has no users unless the app's generation is JudgedByUsers.
func (c *Controller) juryOf(a *tracked) jury {
	j := jury{c: c, files: a}
	if a.judgedByUsers() {
		j.users = slices.DeleteFunc(slices.Clone(c.sorted), func(user *tracked) bool { return !user.Record.Follows(a.Record) })
	}
	return j
}

// touchFiles lets the Files that an app is judging see what has become of it.
func (c *Controller) touchFiles(a *tracked) {
	for _, name := range a.judging {
		c.touch(c.apps[name])
	}
	a.judging = a.judging[:0]
	for _, files := range c.usedBy(a) {
		if files.judgedByUsers() {
			a.judging = append(a.judging, files.Name)
			c.touch(files)
		}
	}
}

// review fails the generation, or ends its probation, and reports whether it has committed.
func (j jury) review() bool {
	c, a := j.c, j.files
	if !a.judgedByUsers() || !c.office.CanRecord() {
		return false
	}
	for _, user := range j.users {
		if fail := j.complaintOf(user); fail != nil {
			c.change(a, fail)
			return true
		}
	}
	if !a.Record.OnProbation() {
		return false
	}
	if !j.isOut() {
		c.change(a, func(r *app.Record) { r.PassProbation(c.now()) })
	}
	return a.committing
}

// partner names an app of the Files' group that matches, if any does.
func (j jury) partner(matches func(user *app.Record) bool) string {
	for _, name := range slices.Sorted(maps.Keys(j.files.Record.Ties.Group)) {
		if user := j.c.apps[name]; user != nil && matches(user.Record) {
			return name
		}
	}
	return ""
}

// isOut reports whether files that have rolled out are still to be judged.
func (j jury) isOut() bool {
	return slices.ContainsFunc(j.users, j.watches) || j.partner(j.files.Record.AwaitsPartner) != ""
}

// isTrying reports whether a user has begun on these Files, with which it changed, and has yet to pass.
func (j jury) isTrying(user *app.Record) bool {
	r := j.files.Record
	return app.IsFiles(r.Version) && r.OnProbation() && r.AwaitsPartner(user) && user.Follows(r)
}

// holdsBack reports whether the next generation must wait for such a user. Until that has passed or failed, neither the
// present files nor the earlier ones are sure to suit the code that it ends on. Its own fix may await the next, though.
// If that is ready to take its place, both fall back to what came before the change.
func (j jury) holdsBack(next message.Intent) bool {
	if r := j.files.Record; r.OnProbation() && !r.Behind() && !j.isOut() {
		return true // review is about to record the verdict
	}
	needsNext := func(fix message.Intent) bool { return fix.Ties.Awaits[next.App] > j.files.Record.Generation }
	return !next.Rollback && !next.Remove && j.partner(func(user *app.Record) bool {
		if !j.isTrying(user) {
			return false
		}
		if !slices.ContainsFunc(user.Waiting, needsNext) {
			return next.Ties.Group[user.App] <= j.files.Record.Ties.Group[user.App]
		}
		return !slices.ContainsFunc(user.Waiting, func(fix message.Intent) bool { return needsNext(fix) && j.c.awaitsOnlyNeeds(j.c.apps[user.App], fix) })
	}) != ""
}

// awaitsOnlyNeeds reports whether nothing but other apps keeps a waiting intent from beginning.
func (c *Controller) awaitsOnlyNeeds(a *tracked, intent message.Intent) bool {
	intent.Ties = message.Ties{}
	reason, waits := c.obstacle(a, a.Record, intent)
	return !waits || reason == message.ForNeed
}

// complaintOf is nil unless a user shows that the files do not work.
func (j jury) complaintOf(user *tracked) (fail func(*app.Record)) {
	c, files, target := j.c, j.files.Record, user.Record.Target()
	if !user.Record.Has(files) && files.Phase == app.Rolling {
		if err := c.checkSignedFor(target, files.App, files.Version); err != nil {
			return func(r *app.Record) { r.Fail(message.Untried, user.Name+": "+err.Error(), c.now()) }
		}
	}
	if !files.AnswersFor(user.Record) {
		return nil
	}
	charge := user.probation.standing()
	if s := place.Failing(c.present(user), target); s != nil && files.Phase == app.Rolling {
		return func(r *app.Record) { c.fail(r, message.InRollout, user.Name+", which uses it,", s.Machine, s.Failure) }
	} else if charge == nil {
		return nil
	}
	return func(r *app.Record) {
		note := fmt.Sprintf("on probation, in %s, which uses it, %s", user.Name, charge.Failure.Problem)
		c.keepLog(r, charge.Machine, &charge.Failure)
		if r.OnProbation() {
			r.FailProbation(note, "", c.now())
		} else {
			r.Fail(message.InRollout, note, c.now())
		}
	}
}

// awaited says which user has yet to prove itself on the files, if any.
func (j jury) awaited() place.Reason {
	files := j.files.Record
	for _, user := range j.users {
		r, v := user.Record, j.c.view(user)
		waits := func(why string, stuck bool) place.Reason {
			return place.Reason{About: message.NoteAwaitsUser, Text: truncate("it waits for "+user.Name+", which uses it"+why, app.LongestNote), Stuck: stuck}
		}
		switch has := r.Has(files); {
		case r.Phase.InProgress() && has && files.ReturnsToServed():
		case r.Phase.InProgress():
			return waits(", to end its own rollout", user.stuck)
		case has && (r.Target().Spec.Job || v.Proves() || !files.AnswersFor(r) && place.Failing(v.Present(), r.Target()) != nil):
		case v.OnHold():
			return waits(", and which the crew holds", true)
		case lateFiles(j.c, j.files, r) != "":
			return waits(": "+lateFiles(j.c, j.files, r), true)
		case v.Hindrance() != "":
			return waits(": "+v.Hindrance(), true)
		default:
			return waits("", false)
		}
	}
	if !files.JudgedByUsers() {
		return place.Reason{}
	}
	if at := slices.IndexFunc(j.c.sorted, func(user *tracked) bool { return user.Record.CannotTry(files) }); at >= 0 {
		return place.Reason{About: message.NoteAwaitsUser, Text: "it waits for " + j.c.sorted[at].Name + ", which uses it, and whose failure is left in place; mend that or roll it back", Stuck: true}
	}
	if at := slices.IndexFunc(j.c.sorted, func(user *tracked) bool { return app.AwaitsCode(files, user.Record) }); at >= 0 {
		user := j.c.sorted[at]
		meant := files.Version.Spec.Stamp.With[user.Name].For
		text := fmt.Sprintf("it waits for %s, which uses it, to run generation %d", user.Name, meant)
		if user.Record.Phase.TurnedBack() && user.Record.Generation == meant {
			text += "; deploy it again to give it to the earlier code"
		}
		return place.Reason{About: message.NoteAwaitsUser, Text: text, Stuck: j.c.passed(j.files.Progressed, turn.StallAfter)}
	}
	if at := slices.IndexFunc(j.c.sorted, func(user *tracked) bool { return user.Record.WillFollow(files) }); at >= 0 {
		return place.Reason{About: message.NoteAwaitsUser, Text: "it waits for " + j.c.sorted[at].Name + ", which uses it, to start again", Stuck: j.c.passed(j.files.Progressed, turn.StallAfter)}
	}
	return place.Reason{}
}

// stillAwaited is an intent's Ties.Awaits, less the Files that have begun and cannot end until the app moves on. Each would wait for the other.
func (c *Controller) stillAwaited(a *tracked, intent message.Intent) spec.Needs {
	awaits := intent.Ties.Awaits
	for _, name := range intent.Spec.Uses {
		files, r := c.apps[name], a.Record
		if files == nil || files.Record.Phase != app.Rolling || !files.Record.HasBegun(awaits[name]) {
			continue
		}
		unable := r.WillFollow(files.Record) || r.CannotTry(files.Record) || app.AwaitsCode(files.Record, r)
		if unable || r.Follows(files.Record) && (r.Phase.InProgress() || c.view(a).Hindrance() != "") {
			awaits = maps.Clone(awaits)
			delete(awaits, name)
		}
	}
	return awaits
}

// watches reports whether a user's probation on the files has yet to end, or to begin.
func (j jury) watches(user *tracked) bool {
	r := user.Record
	if r.Phase.InProgress() {
		return r.Target().Spec.Rollout.Probation > 0 || r.Good != nil && r.Good.Spec.Rollout.Probation > 0
	}
	return r.Has(j.files.Record) && (r.Watched() || r.Unwatched())
}

// finish settles the generation if its release is here and its users are done, with no probation unless one of them has that.
func (j jury) finish() {
	if j.awaited().Text != "" || !j.c.config.Depot.Has(j.files.Record.Version.Release) {
		return
	}
	watched, left := j.isOut(), app.Unreached{Generation: j.files.Record.Generation, Machines: j.c.view(j.files).Unreached()}
	j.c.change(j.files, func(r *app.Record) {
		r.Unreached = left
		if !watched {
			r.Probation = known.Probation{Generation: r.Generation, Stage: known.Passed}
		}
		r.Finish(j.c.now())
	})
}

// probation is that of the user which has the longest to go.
func (j jury) probation() message.Probation {
	longest := message.Probation{Left: 1}
	if user := j.partner(j.files.Record.AwaitsPartner); user != "" {
		longest.Waits = user + ", which changed with it, has yet to pass on it"
	}
	for _, user := range slices.DeleteFunc(j.users, func(user *tracked) bool { return !j.watches(user) }) {
		own := message.Probation{Waits: "it has yet to be watched"}
		if judge := user.probation.current(); judge != nil {
			own = judge.Status()
		}
		longest.Left = max(longest.Left, own.Left)
		if own.Waits != "" {
			longest.Waits, longest.Blind = truncate("in "+user.Name+", "+own.Waits, app.LongestNote), own.Blind
		}
	}
	return longest
}
