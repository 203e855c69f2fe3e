package score

import (
	"cmp"
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// Where every copy of something is gone, the ground must notice: it may forget
// only what those disks alone held, and must learn it again from reports.

// unsynced is how long, in seconds, a simulated replica can take to sync what the
// other two have committed: the sync under way, its own, and the LAN.
const unsynced = 0.02

// loss is a stretch whose writes were only on disks that the ground lost at its end.
type loss struct {
	stretch
	// back is when the last of the faults ended.
	back float64
	// noticed is set if a person had to vouch for the ground. Otherwise there was an
	// old disk among those lost, and the ground is just as it is after any restart.
	noticed bool
}

// LostOp is an op that was saved, and then lost with every disk that held it.
type LostOp struct {
	Op         *scenario.Op
	Generation uint64
	At         float64

	noticed bool
}

// findLosses finds a restore, and each loss of two disks while the third replica was
// away, could not write, or lagged.
func findLosses(faults []scenario.Fault, events []record.Event) (losses []loss) {
	ground := slices.DeleteFunc(slices.Clone(faults), func(f scenario.Fault) bool {
		return f.Target.Role != scenario.Ground || f.Target.Index == scenario.Leader || !silences(f) && f.Kind != scenario.FillDisk && f.Kind != scenario.SlowDisk
	})
	holds := func(f, when scenario.Fault) bool { return f.At <= when.At && when.At < f.At+f.For }
	loses := func(f scenario.Fault) bool { return f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk }
	backup := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Backup })
	for _, first := range ground {
		for _, second := range ground {
			if !loses(first) || !loses(second) || first.Target == second.Target || !holds(first, second) {
				continue
			}
			for _, third := range ground {
				if third.Target == first.Target || third.Target == second.Target || !holds(third, first) {
					continue
				}
				lost := loss{
					stretch: stretch{awaySince(third, ground), during(second).from}, back: max(during(first).to, during(second).to, during(third).to),
					noticed: first.Kind == scenario.Wipe && second.Kind == scenario.Wipe,
				}
				if third.Kind == scenario.PowerOff && lost.from == during(third).from {
					lost.from -= unsynced
				} else if third.Kind == scenario.SlowDisk { // it lags by the sync under way, and its own
					lost.from = max(lost.from, during(first).from-2*third.By.Seconds()-unsynced)
				} else if lost.noticed && third.Kind == scenario.Wipe && backup >= 0 {
					lost.from = events[backup].T
				}
				if third.Kind != scenario.SlowDisk { // that one may have helped to commit what an old disk lacks
					lost.from = max(lost.from, keptUntil(first), keptUntil(second))
				}
				losses = append(losses, lost)
			}
		}
	}
	return losses
}

// keptUntil is the time up to which a disk that is put back has all that was committed while the third replica was away.
func keptUntil(f scenario.Fault) float64 {
	if f.Kind != scenario.StaleDisk {
		return -never
	}
	return (f.At - cmp.Or(f.By, scenario.OldestDisk)).Seconds() - unsynced
}

// awaySince is when a fault's replica was last in its group. One that restarts takes
// nothing in until it has read both peers, so it stays away while either is silent.
func awaySince(last scenario.Fault, ground []scenario.Fault) float64 {
	since := during(last).from
	for _, f := range ground {
		restarted := f.Target == last.Target && (f.Kind == scenario.Kill || f.Kind == scenario.PowerOff) && f.At+f.For <= last.At
		if restarted && slices.ContainsFunc(ground, func(peer scenario.Fault) bool {
			return peer.Target != last.Target && silences(peer) && peer.At <= f.At+f.For && last.At <= peer.At+peer.For
		}) {
			since = min(since, during(f).from)
		}
	}
	return since
}

// lossOf finds the loss that may have taken what was written at t.
func (r *Result) lossOf(t float64) (loss, bool) {
	at := slices.IndexFunc(r.losses, func(l loss) bool { return l.from <= t && t <= l.to })
	if at < 0 {
		return loss{}, false
	}
	return r.losses[at], true
}

// LostAt is when the ground lost every disk that could hold what was written at t, if it did,
// and whether a person then had to vouch for it.
func (r *Result) LostAt(t float64) (at float64, noticed, ok bool) {
	lost, ok := r.lossOf(t)
	return lost.to, lost.noticed, ok
}

// excusedBack reports whether all that reading i falls short of was on disks that were
// lost unnoticed, and is shown again by the time that reports must have brought it.
func (h *history) excusedBack(i, answeredBefore int, highest uint64) bool {
	e, deadline := h.readings[i], never
	for _, before := range h.readings[:answeredBefore] {
		if before.Generation <= e.Generation {
			continue
		}
		lost, ok := h.result.lossOf(before.T)
		if !ok || lost.noticed || e.T <= lost.to {
			return false
		}
		deadline = min(deadline, h.site.recovered(lost.back))
	}
	return slices.ContainsFunc(h.readings[i:], func(after record.Event) bool { return after.Generation >= highest && after.T <= deadline })
}

// findLostOps finds the saved ops that the ground's history lacks in the end, or whose
// number it gave again. Only a loss of every disk that held one excuses that.
func (c *checker) findLostOps(events []record.Event) {
	type numbered struct {
		app        string
		generation uint64
	}
	listed := map[numbered]bool{}
	for _, e := range events {
		if e.Kind == record.Outcome {
			listed[numbered{e.App, e.Generation}] = true
		}
	}
	given := map[numbered]bool{}
	for _, e := range slices.Backward(events) {
		if e.Kind != record.Saved || e.Line < 1 || e.Line > len(c.scenario.Ops) || len(listed) == 0 {
			continue
		}
		op := &c.scenario.Ops[e.Line-1]
		key := numbered{op.App, e.Generation}
		switch lost, ok := c.lossOf(e.T); {
		case listed[key] && !given[key]:
		case ok:
			c.Lost = append(c.Lost, LostOp{Op: op, Generation: e.Generation, At: lost.to, noticed: lost.noticed})
		default:
			c.broke(Saved, "op %d is not in the ground's history", op.Line)
		}
		given[key] = true
	}
}

func (r *Result) lostOp(op *scenario.Op) (LostOp, bool) {
	at := slices.IndexFunc(r.Lost, func(lost LostOp) bool { return lost.Op == op })
	if at < 0 {
		return LostOp{}, false
	}
	return r.Lost[at], true
}

// relearnt is the highest generation of an op's app that the ground has shown between
// a loss and that op. It has heard of that number, so it may not give it again.
func (c *checker) relearnt(op *scenario.Op, events []record.Event) (highest uint64) {
	for _, lost := range c.Lost {
		for _, e := range events {
			if e.Kind == record.Shown && e.App == op.App && lost.At < e.Asked && e.T < op.At.Seconds() {
				highest = max(highest, e.Generation)
			}
		}
	}
	return highest
}

// addUnanswered adds the lost intent of a deploy that was sent, and then lost unnoticed
// before its operator had an answer. Only the retry's number is on record, so the lost one is
// known by the first start of its release, under a number that the ground gave to another op.
func (h *history) addUnanswered(events []record.Event) {
	for _, in := range slices.Clone(h.intents) {
		lost, ok := h.result.lossOf(in.op.At.Seconds())
		if !ok || lost.noticed || in.op.Kind != scenario.Deploy || slices.ContainsFunc(events, func(e record.Event) bool {
			return e.Kind == record.Saved && e.Line == in.op.Line && e.T <= lost.to
		}) {
			continue
		}
		first := slices.IndexFunc(events, func(e record.Event) bool {
			return e.Kind == record.Start && e.Cluster == h.cluster && e.App == h.app && e.Version == in.version
		})
		if first < 0 || !slices.ContainsFunc(h.intents, func(other *intent) bool {
			return other.generation == events[first].Generation && other.version != in.version && other.op.At.Seconds() > lost.to
		}) {
			continue
		}
		unanswered := *in
		unanswered.generation, unanswered.lost, unanswered.waived = events[first].Generation, true, 0
		h.intents = slices.Insert(h.intents, 0, &unanswered)
	}
}

// resolveClashes keeps, of a lost intent and a later one with its number, the one
// that this cluster had. Anything that it does for the other is then a finding.
func (h *history) resolveClashes(events []record.Event) {
	if !slices.ContainsFunc(h.intents, func(in *intent) bool { return in.lost }) {
		return
	}
	slices.SortStableFunc(h.intents, func(a, b *intent) int { return cmp.Compare(a.generation, b.generation) })
	for i := len(h.intents) - 1; i > 0; i-- {
		lost, later := h.intents[i-1], h.intents[i]
		if lost.generation != later.generation {
			continue
		}
		hadLost := slices.ContainsFunc(events, func(e record.Event) bool {
			own := e.Cluster == h.cluster && e.App == h.app && e.Generation == lost.generation
			return own && (e.Kind == record.Start && e.Version == lost.version || (e.Kind == record.Hook || e.Kind == record.Shown) && e.T < later.floor-rounding)
		})
		if hadLost {
			h.clashed = append(h.clashed, lost.generation)
		}
		h.intents = slices.Delete(h.intents, i-count(!hadLost), i+count(hadLost))
	}
}

// checkOutcomes checks the ground's history, by which `wait` succeeds or fails.
func (h *history) checkOutcomes() {
	for _, e := range h.outcomes {
		in, succeeded := h.intent(e.Generation), e.State == record.Running || e.State == record.Removed
		switch {
		case in == nil:
		case slices.Contains(h.clashed, e.Generation):
			if succeeded {
				h.broke(Honest, e.T, "history says that generation %d is %s, but another intent had its number", e.Generation, e.State)
			}
		case succeeded && (e.State != in.outcome || in.possible == never):
			h.broke(Honest, e.T, "history says that generation %d is %s, which it never was", e.Generation, e.State)
		case e.State == record.Superseded && h.ran(in):
			h.broke(Honest, e.T, "history calls generation %d superseded, but it ran", e.Generation)
		}
	}
}

// ran reports whether an intent's release had all its replicas for so long, with no
// fault and no newer generation, that the cluster must have settled it.
func (h *history) ran(in *intent) bool {
	sure := in.full + h.site.notice
	return in.outcome == record.Running && in.full != never && h.site.down(in.full, sure) == 0 && !h.site.mayHaveWaited(in.full, sure) &&
		!slices.ContainsFunc(h.intents, func(newer *intent) bool {
			began := newer.began
			if newer.version == nothing { // a removal starts nothing
				began = newer.floor
			}
			return newer.generation > in.generation && began < sure+h.site.notice
		})
}

// awaitsDeploy reports whether the app rightly starts nothing at t: a ground that may have lost generations has had to
// rebuild the cluster's record before it showed any report of the app, status says so, and no later op has come due.
func (h *history) awaitsDeploy(t float64) bool {
	return slices.ContainsFunc(h.undeployed, func(e record.Event) bool {
		heard := slices.ContainsFunc(h.readings, func(shown record.Event) bool { return e.Asked < shown.Asked && shown.T < e.T })
		redeployed := slices.ContainsFunc(h.intents, func(in *intent) bool {
			return in.op.At.Seconds() > e.Asked && (in.began <= t || in.began == never)
		})
		return e.Asked <= t && h.site.mayHaveReformed(e.Asked, e.T) && !heard && !redeployed
	})
}
