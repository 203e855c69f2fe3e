package cluster

import (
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
}

func newProbationer(c *Controller, a *tracked) *probationer {
	return &probationer{c: c, a: a, alarm: loop.NewAlarm(c.loop, func() { c.touch(a) })}
}

// current is the judge of the record as it stands, or nil if that is not watched.
func (p *probationer) current() *probation.Judge {
	if r := p.a.Record; !r.Watched() {
		p.judge = nil
	} else if !p.judge.Follows(r.Progress()) {
		p.judge = probation.New(r.Version.Spec.Rollout, !r.Target().Spec.Metrics.IsZero(), r.Progress(), p.c.loop.Speed())
	}
	return p.judge
}

// watch is what the machines are to be told with the generation's outcome, or nil.
func (p *probationer) watch() *order.Watch {
	if p.current() == nil {
		return nil
	}
	return p.judge.Watch()
}

func (p *probationer) hear(machine int, readings order.Readings) {
	if s := p.a.Slots[machine]; s != nil && p.current() != nil {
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
	before, r := judge.Status(), a.Record
	finding := judge.Review(r.Progress(), probation.Facts{Now: c.loop.Elapsed(), Slots: slots, Needs: c.view(a).LastDisturbance(r.Target())})
	p.alarm.Within(finding.Again)
	if status := judge.Status(); status.Waits != before.Waits {
		c.reporter.changed(status.Blind != before.Blind)
	}
	switch over := finding.Charge != nil || finding.Passes; {
	case finding.Progress != nil:
		c.change(a, func(r *app.Record) { r.Probation = *finding.Progress })
	case !over:
	case !r.OnProbation():
		c.change(a, func(r *app.Record) { p.endComparison(r, finding.Charge) })
	case finding.Passes:
		c.change(a, func(r *app.Record) { r.PassProbation(c.now()) })
	default:
		c.change(a, func(r *app.Record) {
			c.keepLog(r, finding.Charge.Machine, &finding.Charge.Failure)
			p.fail(r, "on probation, "+finding.Charge.Failure.Problem)
		})
	}
	return a.committing
}

func (p *probationer) fail(r *app.Record, note string) {
	var obstacle string
	if r.Prior != nil {
		obstacle = p.c.cannotReturn(p.a, r.Prior)
	}
	r.FailProbation(note, obstacle, p.c.now())
}

func (p *probationer) endComparison(r *app.Record, charge *probation.Charge) {
	if r.Probation = (known.Probation{Generation: r.Generation, Stage: known.Compared}); charge != nil {
		r.Probation.Alike = truncate(charge.Failure.Problem, app.LongestNote/2)
	}
}

// describe adds the probation to an app's status, or what followed its failure.
func (p *probationer) describe(status *message.AppStatus) {
	if r := p.a.Record; r.OnProbation() {
		status.Unproven, status.Probation = true, p.current().Status()
		if status.Probation.Fallback = r.FallbackOrigin(); status.Probation.Waits == "" {
			status.Probation.Ends = p.c.now() + status.Probation.Left
		}
	} else if alike := r.Progress().Alike; alike != "" && status.Note == "" {
		status.Note = r.WithCause("the last good release fails alike, so the cause may lie elsewhere: " + alike)
	}
}
