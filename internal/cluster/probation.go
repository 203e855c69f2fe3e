package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/probation"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// probationer brings one app's facts to its probation.Judge, and the findings to its record.
type probationer struct {
	c *Controller
	a *tracked
	// judge is this tenure's. alarm brings its next review, and wakes no other app.
	judge *probation.Judge
	alarm *loop.Alarm
	// charge is the judge's last, while it is held against Files that the app uses.
	charge *probation.Charge
	// asked is the judge that would pass the release, once the machines have been asked for their word.
	asked *probation.Judge
}

func newProbationer(c *Controller, a *tracked) *probationer {
	return &probationer{c: c, a: a, alarm: loop.NewAlarm(c.loop, func() { c.touch(a) })}
}

// current is the judge of the record as it stands, or nil if that is not watched.
func (p *probationer) current() *probation.Judge {
	if r := p.a.Record; !r.Watched() {
		p.judge, p.charge = nil, nil
	} else if !p.judge.Follows(r.Progress()) {
		p.judge, p.charge = probation.New(r.WatchedBy(), !r.Target().Spec.Metrics.IsZero(), r.Progress(), p.c.loop.Speed()), nil
	}
	return p.judge
}

// standing is the charge that the app's files have to answer for, if any.
func (p *probationer) standing() *probation.Charge {
	if p.current() == nil || p.a.Record.Unwatched() {
		return nil
	}
	return p.charge
}

// hasOtherFiles reports whether a slot has yet to be given the files that are being watched.
func (p *probationer) hasOtherFiles(s *place.Slot) bool {
	return !order.SameFiles(s.Detail, p.a.Record.Target())
}

// watch is what the machines are to be told with the generation's outcome, or nil.
func (p *probationer) watch() *order.Watch {
	if p.current() == nil {
		return nil
	}
	return p.judge.Watch()
}

func (p *probationer) hear(machine int, readings order.Readings) {
	if s := p.a.Slots[machine]; s != nil && p.current() != nil && !p.hasOtherFiles(s) {
		p.judge.Hear(s, readings, p.c.loop.Elapsed())
	}
}

// review reports whether it has committed.
func (p *probationer) review(slots []*place.Slot) bool {
	c, a, judge := p.c, p.a, p.current()
	// A commit that waits for the keepers would keep the app from being healed.
	if judge == nil || !c.office.CanRecord() {
		return false
	}
	before, r, used := judge.Status(), a.Record, c.usedBy(a)
	slots = slices.DeleteFunc(slices.Clone(slots), p.hasOtherFiles)
	facts := probation.Facts{Now: c.loop.Elapsed(), Slots: slots, Needs: c.view(a).LastDisturbance(r.Target()), Incarnations: make(map[int]uint64, len(slots))}
	for _, s := range slots {
		facts.Incarnations[s.Machine] = c.machines[s.Machine].Incarnation
	}
	finding := judge.Review(r.Progress(), facts)
	p.alarm.Within(finding.Again)
	if status := judge.Status(); status.Waits != before.Waits {
		c.reporter.changed(status.Blind != before.Blind)
	}
	p.charge, finding.Passes = nil, p.confirms(finding.Passes, slots)
	switch over, vetting := finding.Charge != nil || finding.Passes, r.Progress().Stage == known.Vetting; {
	case finding.Charge != nil && slices.ContainsFunc(used, func(files *tracked) bool { return files.Record.AnswersFor(r) }):
		p.charge = finding.Charge
	case over && slices.ContainsFunc(used, p.isLeaving): // the verdict would be on files that are about to go
	case vetting && (over || !slices.ContainsFunc(used, (*tracked).judgedByUsers)):
		c.change(a, (*app.Record).EndVetting)
	case finding.Progress != nil:
		c.change(a, func(r *app.Record) { r.Probation = *finding.Progress })
	case !over, finding.Passes && c.isOutrun(a):
	case !r.OnProbation():
		c.change(a, func(r *app.Record) { p.endComparison(r, finding.Charge) })
	case finding.Passes:
		c.change(a, func(r *app.Record) {
			r.PassProbation(c.now())
			r.Probation.Overtime = judge.Overtime()
		})
	default:
		c.change(a, func(r *app.Record) {
			c.keepLog(r, finding.Charge.Machine, &finding.Charge.Failure)
			p.fail(r, "on probation, "+finding.Charge.Failure.Problem)
		})
	}
	return a.committing
}

// confirms reports whether each machine has spoken since the judge found that the release passes. One
// that has just been cut off still counts as in reach, and its instance may have exited since its last word.
func (p *probationer) confirms(passes bool, slots []*place.Slot) bool {
	switch {
	case !passes:
		p.asked = nil
		return false
	case p.asked != p.judge:
		p.asked = p.judge
		for _, s := range slots {
			if s.Version != 0 {
				p.c.order(p.a, s, order.Order{})
			}
		}
	}
	return !slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Version != 0 && !s.Acknowledged() })
}

// isLeaving reports whether the app is about to be given the earlier release of some Files, which have failed.
func (p *probationer) isLeaving(files *tracked) bool {
	user, next := p.a.Record, p.a.Record.Clone()
	return files.Record.Phase.TurnedBack() && p.c.bind(next) && next.Target().Spec.Used[files.Name] != user.Target().Spec.Used[files.Name]
}

func (p *probationer) fail(r *app.Record, note string) {
	var obstacle string
	if r.Prior != nil {
		obstacle = p.c.cannotReturn(p.a, r.Prior)
	}
	r.FailProbation(note, obstacle, p.c.now())
}

func (p *probationer) endComparison(r *app.Record, charge *probation.Charge) {
	r.Probation = (known.Probation{Generation: r.Generation, Rebound: r.Progress().Rebound, Stage: known.Compared})
	if charge != nil {
		r.Probation.Alike = truncate(charge.Failure.Problem, app.LongestNote/2)
	}
}

// describe adds the probation to an app's status, or what followed its failure.
func (p *probationer) describe(status *message.AppStatus) {
	progress := p.a.Record.Progress()
	status.Brief = progress.Stage == known.Passed && progress.Overtime > 0
	if r := p.a.Record; r.OnProbation() {
		status.Unproven = true
		if r.JudgedByUsers() {
			status.Probation = p.c.juryOf(p.a).probation()
		} else {
			status.Probation = p.current().Status()
		}
		status.Probation.Fallback = r.FallbackOrigin()
		if status.Probation.Waits == "" {
			status.Probation.Ends = p.c.now() + status.Probation.Left
		}
	} else if alike := r.Progress().Alike; alike != "" && status.Note == "" {
		status.Note = r.WithCause("the last good release fails alike, so the cause may lie elsewhere: " + alike)
	}
}
