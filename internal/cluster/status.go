package cluster

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// hashedWaiting is how many of an app's waiting intents a report names by hash.
const hashedWaiting = 8

// status is one app in a report.
func (c *Controller) status(a *tracked) message.AppStatus {
	r, slots := a.Record, c.present(a)
	status := message.AppStatus{App: a.Name, Generation: r.Generation, Intent: r.Intent, State: r.Phase.State(), Hold: c.controls.current().Holds[a.Name], Forgotten: r.Forgotten}
	target := shown(r, slots)
	if target != nil {
		status.Release, status.Replicas = target.Release.Short(), int(target.Spec.Replicas)
		if target.Spec.Replicas == spec.All {
			status.Replicas = 0
			for index := range c.machines {
				status.Replicas += oneIf(c.eligible(a, target, index))
			}
		}
		for _, s := range slots {
			// One that has yet to be restarted differs in nothing else.
			same := s.Version == target.ID || !r.Phase.InProgress() && app.IDOf(a.Known.Restarted(s.Detail)) == target.ID
			status.Healthy += oneIf(s.Phase >= order.Healthy && same)
			status.Old += oneIf(s.Phase >= order.Healthy && !same)
		}
	}
	if target != nil && target.Spec.Job {
		status.Replicas = 0
	}
	status.Restarting = slices.ContainsFunc(c.controls.oneOffs, func(e *oneOff) bool { return e.restarting && e.App == a.Name })
	if app.Scheduled(target) {
		status.Runs = runsOf(a)
	}
	if r.Phase.InProgress() {
		blocker := c.blocker(a, slots)
		status.Note, status.Stuck = cmp.Or(blocker, r.Note, c.awaitedService(a, target)), blocker != ""
		status.Reverting = r.Phase == app.Reverting
		if crash := crashing(slots); status.Stuck && crash != "" {
			status.Note = truncate(status.Note+"; "+crash, app.LongestNote)
		}
	} else if app.Scheduled(target) && status.Runs.State != message.RunOpen {
		status.Note = cmp.Or(c.needGone(target.Spec), c.blocker(a, slots))
		status.Stuck = status.Note != ""
	} else if status.Healthy < status.Replicas {
		status.Note = cmp.Or(c.dataObstacle(a), c.felling(a, target, slots), stuck(slots), blockedRevert(r, slots), crashing(slots), c.homeless(a, target), c.awaitedService(a, target), c.awaitedPort(a, target, slots))
		if status.Note != "" && (r.Phase == app.Failed || r.Phase == app.Held && !failsAlone(slots, r.Version)) {
			status.Note = r.WithCause(status.Note)
		}
	}
	if status.Note == "" && (r.Phase == app.Running || r.Phase == app.Removed) {
		status.Note = c.unheard(a)
	}
	if r.Phase == app.Removed {
		blocked := unpurged(slots)
		status.Note, status.Stuck = cmp.Or(blocked, status.Note, r.Note), blocked != ""
	}
	if (a.committing || len(r.Waiting) > 0 || r.Phase.InProgress() || status.Healthy < status.Replicas) && !c.canRecord() {
		status.Note, status.Stuck = truncate(strings.Join(c.problems(), "; "), app.LongestNote), true
	}
	for at, intent := range r.Waiting {
		waiting := message.Waiting{Generation: intent.Generation, Revision: intent.Revision, Reason: message.ForRollout}
		if len(r.Waiting)-at <= hashedWaiting {
			waiting.Intent = intent.Hash()
		}
		if reason, waits := c.obstacle(a, r, intent); waits {
			waiting.Reason = reason
		}
		if waiting.Reason == message.ForRelease {
			arrived, total := c.intake.Progress(a.Name, intent.Release)
			waiting.Percent = uint8(100 * arrived / max(1, total))
		}
		status.Waiting = append(status.Waiting, waiting)
	}
	for _, o := range r.Outcomes {
		if o.Outcome.Generation == r.Generation {
			o.Outcome.Intent = 0
		}
		status.Outcomes = append(status.Outcomes, o.Outcome)
	}
	return status
}

// shown is the version that status names, and whose instances it counts as healthy.
// A held failure has no target, so it is the one of which most are.
func shown(r *app.Record, slots []*place.Slot) *order.Version {
	if r.Phase != app.Held {
		return r.Target()
	}
	healthy := map[digest.Short]int{}
	for _, s := range slots {
		healthy[s.Version] += oneIf(s.Phase >= order.Healthy)
	}
	most := cmp.Or(r.Good, r.Version)
	if healthy[r.Version.ID] > healthy[most.ID] {
		most = r.Version
	}
	for _, s := range slots {
		if s.Detail != nil && healthy[s.Version] > healthy[most.ID] && slices.Contains(r.Left, known.Lineage(s.Detail)) {
			most = s.Detail
		}
	}
	return most
}

// blocker says why a rollout cannot go on by itself, if it cannot.
func (c *Controller) blocker(a *tracked, slots []*place.Slot) string {
	r, target := a.Record, a.Record.Target()
	switch {
	case r.Phase == app.Hooking && r.Hook != nil && !c.canAnswerFor(r.Hook.Machine, r.Hook.Incarnation):
		if c.atHand(r.Hook.Machine) {
			return fmt.Sprintf("machine %d runs on a copy of its data, and the original may still be running the hook; enlist it if that is gone", r.Hook.Machine)
		}
		return fmt.Sprintf("machine %d is silent, and may still be running the hook; bring it back, or retire it", r.Hook.Machine)
	case target == nil:
	case c.dataObstacle(a) != "":
		return c.dataObstacle(a)
	case c.suspected(a, target):
		return truncate(fmt.Sprintf("machines %v went silent while they tried this release, so no other gets it; bring one back, retire them, or roll back", c.lost(a)), app.LongestNote)
	case !target.Spec.Stateful && len(c.best(a, target, 1, nil)) == 0:
		return "no machine in reach has the spec's labels and port free, and its runtime, and is not drained"
	case target.Spec.Stateful && len(c.atHome(a, target)) == 0 && len(c.best(a, target, 1, r.Homes)) == 0:
		return cmp.Or(stuck(slots), c.homeless(a, target), c.homeAway(a, target))
	case target.Spec.Stateful && len(c.atHome(a, target)) == 0,
		target.Spec.Stateful && r.Phase == app.Hooking && r.Hook == nil && c.homeWithDataAway(a, c.choose(a, target, slots).chosen):
		return cmp.Or(stuck(slots), c.homeAway(a, target))
	}
	return cmp.Or(c.felling(a, target, slots), stuck(slots), c.hungOn(a, target, slots))
}

// hungOn names a machine that a version cannot do without, and that says nothing of why it is so slow.
func (c *Controller) hungOn(a *tracked, version *order.Version, slots []*place.Slot) string {
	overdue := func(s *place.Slot) bool {
		return c.hung(s) && c.passed(max(s.Ordered, s.Asked), c.wall(hungAfter+time.Duration(s.Grace)))
	}
	if version == nil || !slices.ContainsFunc(slots, overdue) {
		return ""
	}
	for _, s := range c.choose(a, version, slots).chosen {
		if overdue(s) {
			return fmt.Sprintf("machine %d has not got the release ready in %.0f minutes; its disk may hang", s.Machine, hungAfter.Minutes())
		}
	}
	return ""
}

// crashing gives the cause, and the last words, of an instance that keeps failing or has fallen sick.
func crashing(slots []*place.Slot) string {
	for _, s := range slots {
		if f := s.Failure; f != nil && s.Phase < order.Healthy {
			note := fmt.Sprintf("machine %d: %s", s.Machine, f.Problem)
			if tail := bytes.TrimSpace(f.Tail); len(tail) > 0 {
				note += "; its last line: " + string(tail[bytes.LastIndexByte(tail, '\n')+1:])
			}
			return truncate(note, app.LongestNote)
		} else if s.Sick != "" && s.Phase == order.Unhealthy {
			return truncate(fmt.Sprintf("machine %d: %s", s.Machine, s.Sick), app.LongestNote)
		}
	}
	return ""
}

// failsAlone reports whether an instance of a version has failed, and no other ails.
func failsAlone(slots []*place.Slot, version *order.Version) bool {
	first := failing(slots, version)
	return first != nil && !slices.ContainsFunc(slots, func(s *place.Slot) bool { return s != first && (s.Failure != nil || s.Sick != "") })
}

// blockedRevert says why a failed generation has not given way to the last good release.
func blockedRevert(r *app.Record, slots []*place.Slot) string {
	for _, s := range slots {
		if r.Phase == app.Failed && r.Good != nil && s.Version == r.Good.ID && s.Failure != nil {
			return truncate(fmt.Sprintf("the revert is blocked on machine %d: %s", s.Machine, s.Failure.Problem), app.LongestNote)
		}
	}
	return ""
}

func stuck(slots []*place.Slot) string {
	for _, s := range slots {
		if s.Stuck != "" && s.Version == 0 {
			return truncate(fmt.Sprintf("machine %d %s", s.Machine, s.Stuck), app.LongestNote)
		} else if problem := cmp.Or(s.Stuck, s.FetchStuck); problem != "" {
			return truncate(fmt.Sprintf("machine %d cannot take the release: %s", s.Machine, problem), app.LongestNote)
		}
	}
	return ""
}
