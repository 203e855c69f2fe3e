package score

import (
	"slices"
	"sort"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkReadings checks what the ground showed against what happened, and sets
// each intent's shown.
func (h *history) checkReadings() {
	highest := []uint64{0} // among the first i readings
	for i, e := range h.readings {
		answeredBefore := sort.Search(i, func(j int) bool { return h.readings[j].T >= e.Asked })
		if e.Generation < highest[answeredBefore] && !h.excusedBack(i, answeredBefore, highest[answeredBefore]) {
			h.broke(Honest, e.T, "the generation shown went back to %d", e.Generation)
		}
		highest = append(highest, max(highest[i], e.Generation))
		switch {
		case e.State == "":
		case e.Observed == nil:
			h.broke(Honest, e.T, "status has no observation time")
		default:
			h.checkTruth(e)
			h.noteShown(e)
		}
	}
}

func (h *history) checkTruth(e record.Event) {
	since, site := h.trueSince(e), h.site
	sent := max(since, *e.Observed-site.skewAt(e.T)) - site.notice
	switch {
	case *e.Observed+site.skewAt(e.T)+site.notice < since:
		h.broke(Honest, e.T, "generation %d shown as %s, which was not so when it was observed", e.Generation, e.State)
	case sent > 0 && e.T < site.earliestReturn(sent)-rounding:
		h.broke(Honest, e.T, "generation %d shown before any link could have brought that report", e.Generation)
	}
}

// trueSince is the earliest time at which a reading can have been true.
func (h *history) trueSince(e record.Event) float64 {
	own := h.intent(e.Generation)
	switch {
	case own == nil:
		return -never
	case e.State == own.outcome:
		return own.possible
	case e.State != record.RollingOut:
		return never
	case h.site.mayHaveWaited(own.floor, e.T+h.site.patience), h.site.rough && h.site.down(own.floor, e.T) > 0:
		return own.floor // it may have begun in the log, and then had to wait
	}
	// Media reach one controller, which may begin a generation and fail with the only copy of its release.
	if slices.ContainsFunc(h.site.onControllers, func(f scenario.Fault) bool {
		return during(f).from <= min(own.began, *e.Observed) && own.carried <= during(f).to
	}) {
		return own.floor
	}
	firstSign := never
	for _, in := range h.intents {
		if in.generation >= e.Generation {
			firstSign = min(firstSign, in.began, in.possible)
		}
	}
	return max(own.floor, firstSign-h.site.patience-h.layingOut())
}

// layingOut is how much longer than a site's patience a machine may take to copy a very large release, and to lay it out.
func (h *history) layingOut() float64 {
	const covered, rate = 20e9, 50e6
	return max(float64(h.spec.Size)-covered, 0) / rate
}

func (h *history) noteShown(e record.Event) {
	for _, in := range h.intents {
		if e.State == record.RollingOut && in.generation < e.Generation && in.possible != never ||
			e.State != record.RollingOut && in.generation <= e.Generation {
			in.shown = min(in.shown, e.T)
		}
	}
}

// checkDelivered sets each intent's done.
func (h *history) checkDelivered(end float64) {
	// newer is the later intent that settled first, and fixed the same with hotfixes counted.
	type ending struct{ done, began float64 }
	newer, fixed := ending{never, never}, ending{never, never}
	for _, in := range slices.Backward(h.intents) {
		in.done = in.settled
		if in.possible != never && !in.op.Broken {
			// With no hook and nothing to restart, only the ground witnesses it.
			in.done = min(in.done, h.firstShownSettled(in.generation))
		}
		in.doneFrom = in.began
		if in.done < newer.done && in.second == nil {
			newer = ending{in.done, in.began}
		}
		if in.done < fixed.done {
			fixed = ending{in.done, in.began}
		}
		switch {
		case in.second != nil && (in.op.Change == 0 || in.began != never): // a later hotfix has its settings, and any code that it began to run
			in.done, in.doneFrom = fixed.done, fixed.began
		case in.second != nil && in.done < newer.done:
		case !in.op.Required || in.waived != never:
			in.done, in.doneFrom = newer.done, newer.began
		}
		if in.lost || in.gated && in.began == never && in.done == never {
			continue
		} else if in.done == never {
			h.broke(NeverDropped, end, "generation %d (op %d) was never delivered", in.generation, in.op.Line)
		} else if in.shown == never {
			h.broke(NeverDropped, end, "generation %d (op %d) was never shown on the ground", in.generation, in.op.Line)
		}
	}
}

func (h *history) firstShownSettled(generation uint64) float64 {
	for _, e := range h.readings {
		if e.Generation == generation && e.Observed != nil && e.State != record.RollingOut {
			return e.T
		}
	}
	return never
}
