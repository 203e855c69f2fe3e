package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const (
	freezePrefix   = "freeze/"   // VERSION
	calendarPrefix = "calendar/" // CLUSTER
	// mostFreezes bounds a cluster's calendar, which its reports and intents repeat.
	mostFreezes = 16
	// freezeMemory is how long a freeze stays in the calendar after its end, in seconds. The cluster's clock may be behind.
	freezeMemory = 24 * 60 * 60
)

// CalendarEdit is a freeze or a lift, under the version that it gave its clusters' calendars.
type CalendarEdit struct {
	Freeze   message.Freeze `cbor:"1,keyasint"`
	Lifts    bool           `cbor:"2,keyasint,omitempty"`
	Clusters []string       `cbor:"3,keyasint"`
	Message  string         `cbor:"4,keyasint,omitempty"`
	By       string         `cbor:"5,keyasint"`
	Saved    int64          `cbor:"6,keyasint"`
}

// CalendarEdit is zero for one that a restore has lost.
func (l *Ledger) CalendarEdit(version uint64) CalendarEdit {
	edit, _ := get[CalendarEdit](l.state, freezePrefix+newestFirst(version))
	return edit
}

func (l *Ledger) takeCalendar(cluster string, data []byte) {
	if site := l.sites[cluster]; site != nil {
		var stored storedCalendar
		if data != nil {
			stored = read[storedCalendar](data)
		}
		site.frozen, site.thawed = stored.Calendar, stored.Thawed
	}
}

// storedCalendar is a cluster's, with the freezes that have left it. Those may have kept deploys waiting.
type storedCalendar struct {
	message.Calendar
	// Thawed is oldest first. A freeze that was lifted ends there.
	Thawed []message.Freeze `cbor:"940,keyasint,omitempty"`
}

// thaw adds those that an edit at some time takes out of a site's calendar. Past the bound, the oldest two become one.
func (c *storedCalendar) thaw(site *Site, now int64) {
	c.Thawed = slices.Clone(site.thawed)
	for _, freeze := range site.Calendar().Freezes {
		if !c.Has(freeze.ID) {
			freeze.Until = min(freeze.Until, now)
			c.Thawed = append(c.Thawed, freeze)
		}
	}
	for ; len(c.Thawed) > mostFreezes; c.Thawed = c.Thawed[1:] {
		first, second := c.Thawed[0], &c.Thawed[1]
		second.From, second.Until = min(first.From, second.From), max(first.Until, second.Until)
	}
}

// Calendar is what the cluster is to follow. After a restore, its own may be later than the ledger's.
func (s *Site) Calendar() message.Calendar { return s.frozen.Merge(s.Report.Calendar) }

// LacksCalendar reports whether the cluster has yet to report its Calendar.
func (s *Site) LacksCalendar() bool { return s.Report.Calendar.Version < s.frozen.Version }

// CalendarFor is what goes with an intent or a restart that was saved at some time.
func (s *Site) CalendarFor(saved int64) message.Calendar {
	if calendar := s.Calendar(); s.LacksCalendar() || len(calendar.Since(saved-freezeMemory).Freezes) > 0 {
		return calendar
	}
	return message.Calendar{}
}

func (u *update) freeze() (Result, api.AuditEntry) {
	asked := *u.Freeze
	edit := CalendarEdit{Lifts: asked.Lift != 0, Message: asked.Message, By: u.Caller.Name, Saved: u.Time}
	edit.Freeze = message.Freeze{ID: asked.Lift, From: max(asked.From.Unix(), u.Time), Until: asked.Until.Unix()}
	refusal := cmp.Or(u.Caller.CheckAdmin(), asked.Check(api.Unix(u.Time)))
	if refusal == nil && edit.Lifts {
		refusal = u.findFrozen(&edit, asked.Targets)
	} else if refusal == nil {
		edit.Clusters, refusal = u.freezable(asked.Targets)
	}
	entry := api.AuditEntry{Action: "freeze", Clusters: edit.Clusters}
	if refusal != nil {
		entry.Clusters, _ = u.fleet.Select(asked.Targets)
		entry.Detail = fmt.Sprint("until ", api.Unix(edit.Freeze.Until).Format(time.RFC3339))
		if edit.Lifts {
			entry.Detail = fmt.Sprint("lifting ", asked.Lift)
		}
		return Result{Refusal: refusal}, entry
	}
	version := max(u.meta.Calendars, u.meta.RestoreBoundary) + 1
	for _, cluster := range edit.Clusters {
		version = max(version, u.sites[cluster].Calendar().Version+1)
	}
	edit.Freeze.ID, u.meta.Calendars = cmp.Or(edit.Freeze.ID, version), version
	u.saveMeta()
	u.put(freezePrefix+newestFirst(version), edit)
	for _, cluster := range edit.Clusters {
		site := u.sites[cluster]
		var stored storedCalendar
		stored.Calendar = message.Calendar{Version: version, Freezes: edit.applyTo(site.Calendar().Since(u.Time - freezeMemory).Freezes), Lost: u.lostFreezes(site)}
		stored.thaw(site, u.Time)
		site.frozen, site.thawed = stored.Calendar, stored.Thawed
		u.put(calendarPrefix+cluster, stored)
		u.note(Change{Cluster: cluster})
	}
	entry.Detail = edit.String()
	return Result{Number: version}, entry
}

// lostFreezes is the Calendar.Lost of a cluster that has not reported since a restore.
func (l *Ledger) lostFreezes(site *Site) (lost [2]uint64) {
	if site.Moment != nil || l.meta.RestoreBoundary == 0 {
		return lost
	}
	last := site.Calendar()
	if last.Lost != lost {
		return [2]uint64{last.Lost[0], l.meta.RestoreBoundary}
	}
	return [2]uint64{last.Version, l.meta.RestoreBoundary}
}

func (e CalendarEdit) applyTo(freezes []message.Freeze) []message.Freeze {
	if e.Lifts {
		return slices.DeleteFunc(freezes, func(f message.Freeze) bool { return f.ID == e.Freeze.ID })
	}
	if len(freezes) >= mostFreezes {
		freezes = message.Calendar{Freezes: freezes}.Since(e.Saved).Freezes
	}
	return append(freezes, e.Freeze)
}

func (e CalendarEdit) String() string {
	text := fmt.Sprintf("%d, from %s until %s", e.Freeze.ID, api.Unix(e.Freeze.From).Format(time.RFC3339), api.Unix(e.Freeze.Until).Format(time.RFC3339))
	if e.Lifts {
		text = "lifting " + text
	}
	if e.Message != "" {
		text += ": " + api.Excerpt(e.Message)
	}
	return text
}

func (u *update) freezable(targets api.Targets) ([]string, *api.Error) {
	clusters, refusal := u.fleet.Select(targets)
	for _, name := range clusters {
		switch {
		case u.fleet.IsRelayOrGround(name):
			return nil, u.fleet.unknown(name)
		case len(u.sites[name].Calendar().Since(u.Time).Freezes) >= mostFreezes:
			return nil, api.Errorf(api.OverQuota, "%s has %d freezes ahead already; lift one first", name, mostFreezes)
		}
	}
	return clusters, refusal
}

// findFrozen completes a lift with the targets that have its freeze, and with that freeze's times.
func (u *update) findFrozen(lift *CalendarEdit, targets api.Targets) *api.Error {
	var clusters []string
	var refusal *api.Error
	if targets.IsZero() {
		clusters = slices.Sorted(maps.Keys(u.sites))
	} else if clusters, refusal = u.fleet.Select(targets); refusal != nil {
		return refusal
	}
	for _, name := range clusters {
		for _, freeze := range u.siteFor(name).Calendar().Freezes {
			if freeze.ID == lift.Freeze.ID {
				lift.Freeze, lift.Clusters = freeze, append(lift.Clusters, name)
			}
		}
	}
	if len(lift.Clusters) == 0 {
		return api.Errorf(api.NotFound, "no such cluster has freeze %d; `lodestar freeze list` shows them", lift.Freeze.ID)
	}
	return nil
}

// PassesCalendar reports whether a step may begin in a freeze: it breaks it, or a later one does that cannot skip it.
func (p *Pair) PassesCalendar(step Step) bool {
	hasLeave := func(s Step) bool {
		lapsed := s.LeaveLent && p.Reported().Generation >= s.Origin
		return s.BreaksFreeze && !lapsed
	}
	if !step.Required && !step.Purge {
		return hasLeave(step)
	}
	goneBack := false
	for _, later := range slices.Backward(p.Steps) {
		takenBack := goneBack && later.Action == api.Deploy && !later.Required
		if hasLeave(later) && later.Generation >= step.Generation && !later.HeldBack() && !takenBack {
			return true
		}
		goneBack = goneBack || later.Action != api.Deploy && !later.deferred()
	}
	return false
}

// WorkOf is what a step, which runs some spec, must fit into its cluster's calendar. It is false if no calendar can hold the step.
func (l *Ledger) WorkOf(pair *Pair, step Step, app spec.App) (work message.Work, mayWait bool) {
	mayBeFrozen := len(pair.site.frozen.Freezes)+len(pair.site.Report.Calendar.Freezes) > 0
	app.Rollout.Window = windowOf(l, pair, step, app)
	if !mayBeFrozen && app.Rollout.Window.Cron == "" || pair.Begun(step) || pair.PassesCalendar(step) {
		return work, false
	}
	return workOf(l, pair, step, app, step.Action == api.Deploy || step.Resumes && step.Origin > pair.Reported().Generation), true
}

// windowOf is the one that a step, which runs some spec, keeps to. Files keep to that of a service which they would restart.
func windowOf(l *Ledger, pair *Pair, step Step, app spec.App) spec.Window {
	if !app.IsFiles() {
		return app.Rollout.Window
	}
	for _, name := range slices.Sorted(maps.Keys(step.Commits)) {
		user := l.Pair(pair.Cluster, name)
		if user == nil || step.Ties.Group[name] != 0 && !user.Begun(user.Newest()) { // it gets them with its new code
			continue
		}
		running, _ := l.reportedRunning(user)
		if code := l.OriginOf(pair.Cluster, name, running).SpecOn(pair.Cluster); !code.Job && code.Rollout.Window.Cron != "" && slices.Contains(code.Uses, pair.App) {
			return code.Rollout.Window
		}
	}
	return spec.Window{}
}

// workOf has the rest of the step's group too.
func workOf(l *Ledger, pair *Pair, step Step, app spec.App, keepsWindow bool) message.Work {
	cluster, _ := l.fleet.Cluster(pair.Cluster)
	work := message.WorkOf(app, cluster.Machines, keepsWindow)
	beginsGroup, slack := keepsWindow && len(step.Ties.Group) > 0, message.SlackOf(app)
	for name := range step.Ties.Group {
		// One that the step awaits is over by the time that it could begin.
		if other := l.Pair(pair.Cluster, name); other != nil && step.Ties.Awaits[name] == 0 && !other.Begun(other.Newest()) {
			member := l.OriginOf(pair.Cluster, name, other.Newest()).SpecOn(pair.Cluster)
			work.Length, slack = work.Length+member.RolloutTime(cluster.Machines), slack+message.SlackOf(member)
		} else {
			beginsGroup = false
		}
	}
	if beginsGroup {
		work.Slack = slack
	}
	return work
}

// CheckCalendars refuses a submission that breaks a freeze without the permission, that
// its window could never hold, or that is staged for a time at which it may not begin.
func (l *Ledger) CheckCalendars(caller api.Caller, submission api.Submission, clusters []string) *api.Error {
	staged := !submission.NotBefore.IsZero() && !submission.BreakFreeze
	if submission.BreakFreeze {
		if refusal := checkBreak(caller, submission.App, clusters); refusal != nil {
			return refusal
		}
	}
	if !staged && submission.Spec.Rollout.Window.Cron == "" {
		return nil
	}
	for _, name := range clusters {
		cluster, _ := l.fleet.Cluster(name)
		app := submission.Spec.For(name, cluster.Labels)
		work := message.WorkOf(app, cluster.Machines, true)
		if !work.Window.Holds(work.Length) {
			return api.Errorf(api.Invalid, "spec.rollout.window.for: a rollout on %s needs %v, and this is %v; lengthen it, or raise maxUnavailable",
				name, spec.LeastWindow(work.Length), work.Window.For)
		}
		if !staged {
			continue
		}
		if begins, freeze := l.siteFor(name).Calendar().Admits(submission.NotBefore, work, message.FreezeMargin); begins.After(submission.NotBefore) {
			return api.Errorf(api.Conflict, "on %s it cannot begin at %s: %s; choose that time, or use --break-freeze",
				name, submission.NotBefore.UTC().Format(time.RFC3339), CalendarWait(begins, freeze))
		}
	}
	return nil
}

// CalendarWait is a result of message.Calendar.Admits.
func CalendarWait(begins time.Time, freeze message.Freeze) api.Wait {
	if freeze.ID == 0 {
		return api.Wait{Kind: api.WaitWindow, Time: begins.UTC()}
	}
	return api.Wait{Kind: api.WaitFreeze, Freeze: freeze.ID, Time: begins.UTC()}
}

func checkBreak(caller api.Caller, app string, clusters []string) *api.Error {
	for _, cluster := range clusters {
		if refusal := caller.CheckUrgent(app, cluster); refusal != nil {
			return api.Errorf(refusal.Kind, "%s may not break a freeze for %s on %s: that takes the permission for urgent work", caller.Name, app, cluster)
		}
	}
	return nil
}

// breakFreeze lets a saved generation begin in a freeze, on some of its clusters.
func (u *update) breakFreeze(app string, generation uint64, clusters []string) *api.Error {
	if refusal := cmp.Or(checkBreak(*u.Caller, app, clusters), u.checkUnpaused(app, generation, clusters)); refusal != nil {
		return refusal
	}
	changed := false
	for _, cluster := range clusters {
		changed = u.reviseUnderPause(u.Pair(cluster, app), generation, func(step *Step) { step.BreaksFreeze, step.LeaveLent = true, false }) || changed
	}
	if !changed {
		return api.Errorf(api.Conflict, "generation %d of %s is not waiting for any of those clusters", generation, app)
	}
	return nil
}

// breaksFreeze is for a step that is about to join a pair. With a hotfix, only the fix does: the new release behind it is what the freeze is against.
func (s Submit) breaksFreeze(pair *Pair, step Step) bool {
	followsFix := s.Submission.Action == api.Deploy && s.Submission.Hotfix != nil && s.hotfix == nil
	reported := reportedOf(pair)
	return s.Submission.BreakFreeze && (!followsFix || step.Release.Short() == reported.Release && reported.About != message.NoteUntimely)
}

// checkGroupWindows refuses a batch with a group whose apps have different windows, or
// do not fit into theirs one after another. A migration would run hours before its app.
func (l *Ledger) checkGroupWindows(submits []Submit) *api.Error {
	specs := map[string]spec.App{}
	for _, submit := range submits {
		if submit.Submission.Action == api.Deploy {
			specs[submit.Submission.App] = submit.Submission.Spec
		}
	}
	for _, submit := range submits {
		if submit.Submission.Spec.Rollout.Window.Cron == "" {
			continue
		}
		for _, cluster := range slices.Sorted(maps.Keys(submit.member.groups)) {
			if refusal := l.checkGroupWindow(submit, cluster, specs); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

func (l *Ledger) checkGroupWindow(submit Submit, name string, specs map[string]spec.App) *api.Error {
	app, window := submit.Submission.App, submit.Submission.Spec.Rollout.Window
	cluster, _ := l.fleet.Cluster(name)
	var length time.Duration
	for _, member := range slices.Sorted(maps.Keys(submit.member.groups[name])) {
		if specs[member].Rollout.Window != window && !specs[member].IsFiles() { // those reach this app only with its new code
			return api.Errorf(api.Invalid, "%s and %s begin together, but their windows differ; give them the same rollout.window", member, app)
		}
		length += specs[member].For(name, cluster.Labels).RolloutTime(cluster.Machines)
	}
	if !window.Holds(length) {
		return api.Errorf(api.Invalid, "on %s, %s and the apps that begin with it need a window of %v, and theirs is %v", name, app, spec.LeastWindow(length), window.For)
	}
	return nil
}
