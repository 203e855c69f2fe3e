package usage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// Unfinished says what has yet to end. It is for a time when the commands and faults are over,
// the holds lifted, and the machines back in service. It must then come to be empty.
func Unfinished(log *Log) []score.Finding {
	return judge(log, false, []func(*site){(*site).checkLeads, (*site).checkAnswered, (*site).checkFilesAtRest}, []func(*placement){(*placement).checkAtRest})
}

func (s *site) checkLeads() {
	if _, ok := s.steadyLook(s.log.Now, s.log.Now); !ok {
		s.broke(score.Available, s.log.Now, "no controller leads")
	}
}

func (s *site) checkAnswered() {
	for _, g := range s.log.Given {
		unanswered := func(a api.Answer) bool { return a.Name == s.cluster && a.Time == nil }
		if g.Request != 0 && !s.lost(g) && slices.ContainsFunc(s.log.Ground.Requests[g.Request].Clusters, unanswered) && !s.awaitsRollout(g) {
			s.broke(score.NeverDropped, s.log.Now, "request %d, to %s, was never answered", g.Request, g.Verb)
		}
	}
}

// awaitsRollout reports whether a request is a restart, which is answered only once a rollout has ended.
func (s *site) awaitsRollout(g *Given) bool {
	look, _ := s.steadyLook(s.log.Now, s.log.Now)
	return g.Verb == Restart && !look.app(g.App).State.Settled()
}

func (p *placement) checkAtRest() {
	look, leads := p.steadyLook(p.log.Now, p.log.Now)
	if !leads || len(p.intents) == 0 {
		return
	}
	status := look.app(p.app)
	if newest := p.intents[len(p.intents)-1]; status.App == "" && newest.Purge && p.outcome(newest.Generation).State == api.StateRemoved {
		return // a purged app leaves the reports
	} else if p.awaitsDeploy(status) {
		return
	}
	for _, problem := range []string{p.undelivered(look, status), p.misrun(look, status), p.unfollowed(look, status), p.misreported(status)} {
		if problem != "" {
			p.broke(score.NeverDropped, p.log.Now, "%s; %s", problem, describe(status))
			return
		}
	}
}

// undelivered says why the newest generation should have come further than it has.
func (p *placement) undelivered(look Look, status message.AppStatus) string {
	if kept := only(p.intents, func(in *intent) bool { return !p.lost(in.Given) }); len(kept) > 0 && !p.hasArrived(kept[len(kept)-1], status) {
		return "the newest generation has not arrived"
	}
	for _, w := range slices.Backward(status.Waiting) {
		if in := p.intent(w.Generation); in == nil || !p.mayWait(in, w.Reason, look, status) {
			return "a generation waits with no cause"
		}
		if w.Reason != message.ForTime { // only a staged one lets an older one run meanwhile for certain
			break
		}
	}
	rightlyStuck := status.Stuck && (p.mayStick(look, status) || p.awaitsFloor(status))
	if status.State == message.RollingOut && !awaitsDecision(status) && !rightlyStuck {
		return "its rollout has not ended"
	}
	return ""
}

// hasArrived reports whether a cluster has a generation, or has passed it with one that the ground has lost.
func (p *placement) hasArrived(in *intent, status message.AppStatus) bool {
	reached := status.Generation
	if seen := p.observed(); seen != nil && reached == 0 && seen.Generation > in.Generation { // misreported judges what it has forgotten since
		reached = seen.Generation
	}
	if p.intent(reached) != nil && reached >= in.Generation {
		return true
	}
	return slices.ContainsFunc(status.Waiting, func(w message.Waiting) bool { return w.Generation == in.Generation })
}

// awaitsDecision reports whether a cluster starts nothing of an app, since it has lost the outcome of a required generation.
func awaitsDecision(status message.AppStatus) bool {
	return slices.ContainsFunc(status.Waiting, func(w message.Waiting) bool { return w.Reason == message.ForDecision })
}

func (p *placement) mayWait(in *intent, reason message.Reason, look Look, status message.AppStatus) bool {
	if in.At+in.Staged > p.log.Now+farOff {
		return true
	}
	switch reason {
	case message.ForResume:
		withdrawn := in != p.intents[len(p.intents)-1] && in.Verb == Remove
		return withdrawn || p.steered(in, Pause, Never) || in.wave > 1 && (in.Manual || p.lost(in.Given) || !p.succeededOnCanaries(in))
	case message.ForRelease: // the ground need not send one that is held back behind a newer generation
		heldBack := in.wave > 1 || p.steered(in, Pause, Never) || in.origin != nil && (in.origin.Needed != 0 || in.origin.settings.Uses || in.App == Model && in.With != nil)
		return heldBack && in != p.intents[len(p.intents)-1] || p.lost(in.Given)
	case message.ForNeed:
		if in.origin != nil && in.origin.settings.Uses {
			return p.mayAwaitModel(in, look.app(Model)) || awaitsEarlierModel(p, in, look)
		}
		needed := p.apps[Other(p.app)]
		runs := needed.intent(look.app(needed.app).Generation)
		met := runs != nil && runs.Verb == Deploy && in.origin != nil && runs.Generation >= awaitedOf(needed, in.origin) && look.app(needed.app).State == message.Running
		return !met || needed.lacksCodeOf(runs, in.origin.Needed)
	case message.ForRequired, message.ForRollout:
		return status.State == message.RollingOut || len(status.Waiting) > 1
	case message.ForGroup:
		return mayAwaitChange(in, look)
	case message.ForSecond:
		return in.First
	case message.ForDecision:
		runsOnce := in.settings.Hook != "" || in.settings.Job && in.settings.Every == 0
		rebuilt := p.changedEpoch(in.From, p.log.Now) || p.overridden(in.From, p.log.Now)
		if in.Required && runsOnce && rebuilt { // its own hook, or its one run, may have been made
			return true
		}
		return slices.ContainsFunc(p.intents, func(required *intent) bool {
			return required.Required && required.Generation < in.Generation && (p.lost(required.Given) || p.changedEpoch(required.From, p.log.Now))
		})
	}
	return false
}

// lacksCodeOf reports whether a deploy has gone back to a release that this cluster had before some generation, which brought another.
func (p *placement) lacksCodeOf(deploy *intent, generation uint64) bool {
	releaseOf := func(in *intent) string {
		return first(in.Targets, func(t api.Target) bool { return t.Name == p.cluster }).Release
	}
	needed := p.intent(generation)
	isOlder := slices.ContainsFunc(p.intents, func(in *intent) bool { return in.Generation < generation && releaseOf(in) == releaseOf(deploy) })
	return isOlder && needed != nil && releaseOf(needed) != releaseOf(deploy)
}

// farOff is later than any run lasts.
const farOff = 500 * time.Hour

// mayStick reports whether some generation so far asks for what no machine may be able to give.
func (p *placement) mayStick(look Look, status message.AppStatus) bool {
	current := p.intent(status.Generation)
	return slices.ContainsFunc(p.intents, func(in *intent) bool {
		matters := p.app != Model && in.Verb == Deploy && (current == nil || current.origin == nil || current.origin == in || status.Reverting)
		s := in.settings
		if !matters {
			return false
		}
		clashes := s.Port != 0 && slices.ContainsFunc(p.apps[Other(p.app)].intents, func(other *intent) bool { return other.settings.Port == s.Port })
		needed := look.app(Other(p.app))
		unserved := s.Needs && needed.Healthy+needed.Old == 0
		return room(s, look) == 0 || clashes || p.mayBeCrowdedOut(s) || s.mayMisfitHome() || unserved
	})
}

// misrun says how what runs differs from what the cluster's status names.
func (p *placement) misrun(look Look, status message.AppStatus) string {
	now, current := p.log.Now, p.intent(status.Generation)
	live := only(p.processes, func(process *Process) bool { return !process.Once && process.runsAt(now) })
	leftInPlace := status.State == message.Failed && (current == nil || current.origin == nil || current.origin.settings.HoldsOnFailure || p.inheritsHold(current))
	if !status.State.Settled() || leftInPlace || current == nil || awaitsDecision(status) {
		return ""
	}
	explained := status.GivesCause() && status.State == message.Running
	if slices.ContainsFunc(live, func(process *Process) bool { return process.Release != status.Release.String() }) && status.State != message.Failed {
		return "another release runs than status names"
	}
	if status.State != message.Running || current.origin == nil {
		return p.misreverted(look, status)
	}
	settings := current.origin.settings
	due := now - time.Duration(settings.Every)*time.Minute - mending
	awaitsNeed := settings.Needs && p.apps[Other(p.app)].downSince(look, due)
	switch wanted := room(settings, look); {
	case settings.Job && len(live) > 0:
		return "an instance runs beside a job"
	case settings.Every > 0 && !explained && !awaitsNeed && !p.ranSince(current.origin.Version, due):
		return "its schedule does not run"
	case settings.Job:
	case slices.ContainsFunc(live, func(process *Process) bool { return process.Version != current.origin.Version }):
		return "another version runs than the generation names"
	case status.Healthy != p.serving(now):
		return "status does not count what serves"
	case len(live) > wanted:
		return "it has too many instances"
	case p.serving(now) < wanted-p.machinesTaken(settings) && (!explained || !settings.Stateful && !p.disturbed(0, now)):
		return "it lacks replicas"
	}
	return ""
}

// inheritsHold reports whether a deploy follows one with onFailure: hold, or a return to one, of which something has run, and no generation has succeeded since.
func (p *placement) inheritsHold(in *intent) bool {
	return in.Verb == Deploy && slices.ContainsFunc(p.intents, func(held *intent) bool {
		ran := func(process *Process) bool {
			return process.Generation == held.Generation && process.Version == held.origin.Version
		}
		ends := func(later *intent) bool {
			between := held.Generation <= later.Generation && later.Generation < in.Generation
			return between && (later != held && later.Verb != Deploy || p.shownAs(later, message.Running) != Never)
		}
		holds := held.origin != nil && held.origin.settings.HoldsOnFailure
		return held.Generation < in.Generation && holds && slices.ContainsFunc(p.processes, ran) && !slices.ContainsFunc(p.intents, ends)
	})
}

// downSince reports whether a service is shown as failed, and has had no healthy instance since some time.
func (p *placement) downSince(look Look, t time.Duration) bool {
	served := func(process *Process) bool { return !process.Once && process.Good < process.To && process.To > t }
	status := look.app(p.app)
	return status.State == message.Failed && status.Replicas > 0 && !slices.ContainsFunc(p.processes, served)
}

// machinesTaken counts the machines that fit some settings, but where the other app has their port or their room. One
// of its instances that keeps crashing has the port between its starts too.
func (p *placement) machinesTaken(settings Settings) int {
	other, machines := p.apps[Other(p.app)], map[int]bool{}
	for _, process := range other.processes {
		its := other.settingsOf(process)
		present := process.runsAt(p.log.Now) || !its.works() && process.Stopped == Never && process.To > p.log.Now-mending
		clashes := settings.Port != 0 && its.Port == settings.Port || settings.overfills(its, process.Machine)
		if clashes && !process.Once && present && settings.fits(process.Machine) {
			machines[process.Machine] = true
		}
	}
	return len(machines)
}

// misreverted is misrun for a cluster that has chosen its own release.
func (p *placement) misreverted(look Look, status message.AppStatus) string {
	wanted, found := look.Report.Machines, false
	for _, process := range only(p.processes, func(process *Process) bool { return process.Release == status.Release.String() }) {
		for _, in := range p.deploysOf(process.Version) {
			if s := in.settings; s.Job || s.Port != 0 || p.mayBeCrowdedOut(s) || s.mayMisfitHome() || !s.works() {
				return ""
			}
			wanted, found = min(wanted, room(in.settings, look)), true
		}
	}
	if found && wanted > 0 && p.serving(p.log.Now) == 0 && !p.awaitsFloor(status) {
		return "its good release does not run"
	}
	return ""
}

func (p *placement) ranSince(version int, t time.Duration) bool {
	return slices.ContainsFunc(p.processes, func(process *Process) bool { return process.Version == version && process.From >= t })
}

// asksForDeploy reports whether the ground passes on the cluster's note, or has its own for a generation that both have lost.
func (p *placement) asksForDeploy(status message.AppStatus, seen *api.Observed) bool {
	if status.Note != "" {
		return strings.Contains(seen.Reason, status.Note)
	}
	in := p.intent(seen.Generation)
	return in != nil && p.lost(in.Given) && p.mayHaveForgotten(in.From, p.log.Now) && strings.Contains(seen.Reason, "deploy again")
}

// misreported says how the ground's status differs from the cluster's own.
func (p *placement) misreported(status message.AppStatus) string {
	seen := p.observed()
	forgotten := status.Generation == 0 && seen != nil && seen.Release != ""
	// The generation shown may not go back, and a restored ground has only the number that it showed. An alert must then speak for it.
	missing := func(a api.Alert) bool {
		return a.Kind == api.AppMissing && a.Cluster == p.cluster && a.App == p.app && strings.HasSuffix(a.Message, ": "+status.Note)
	}
	asks := awaitsDecision(status) || forgotten && p.asksForDeploy(status, seen)
	switch {
	case forgotten && !asks:
		return fmt.Sprintf("it has been down since its cluster lost generation %d, which was %s, and status asks for nothing", seen.Generation, seen.State)
	case status.Generation == 0, seen == nil && status.State == message.Removed && p.log.Restored != 0:
	case seen != nil && seen.Generation > status.Generation && p.mayHaveForgotten(0, p.log.Now):
	case seen == nil && p.log.Restored != 0 && p.mayHaveForgotten(0, p.log.Now) && slices.ContainsFunc(p.log.Ground.Alerts, missing):
	case seen == nil || seen.Generation != status.Generation || seen.State != status.State.String():
		return "the ground shows another generation or state"
	case seen.Serving != status.Healthy+status.Old || seen.Old != status.Old:
		return "the ground counts other instances"
	}
	return ""
}

func (p *placement) observed() *api.Observed {
	return first(p.log.Ground.Rows, func(row api.Status) bool { return row.Cluster == p.cluster && row.App == p.app }).Observed
}
