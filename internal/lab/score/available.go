package score

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkStop checks that a stop leaves enough good replicas. One that takes no
// good replica away is harmless where a wait may have left too few.
func (r *replayer) checkStop(e record.Event, before int) {
	left := r.healthy(e.T)
	if before >= r.replicas {
		r.whole = e.T
	}
	// A fault that crashes an instance during such a wait is no doing of the cluster's either.
	crashed := slices.ContainsFunc(r.site.onMachines, func(f scenario.Fault) bool {
		// A stop names only its process, and that one's start the machine.
		startedThere := func(start record.Event) bool {
			return start.Kind == record.Start && start.ID == e.ID && start.Machine == f.Target.Index
		}
		return f.Kind == scenario.CrashApps && math.Abs(f.At.Seconds()-e.T) < time.Millisecond.Seconds() && slices.ContainsFunc(r.acts, startedThere)
	})
	harmless := (left == before || crashed) && (r.site.wasHeadless(0, e.T) || r.site.mayHaveWaited(r.whole, e.T))
	if e.Kind != record.Stop || r.site.wasHeadless(e.T, e.T) || harmless || r.belowFloor(e.T-r.site.notice, e.T) {
		return
	}
	if r.replicas-left > max(1, r.replicas/2)+r.site.down(e.T, e.T) {
		r.broke(Available, e.T, "only %d of %d replicas were left running a good release", left, r.replicas)
	}
}

func (r *replayer) checkAvailable(next float64) {
	site := r.site
	wrong := max(r.replicas-r.healthy(next), len(r.live)-r.replicas)
	switch since := next - site.patience; {
	case wrong <= r.frozen(next), r.knowsNoGood(next):
		r.progress = next
	case r.progress < since && wrong > site.down(since, next) && !site.mayHaveWaited(since, next) && !r.belowFloor(since, next):
		r.broke(Available, next, "has been left running versions %v, not %d of a good one", r.versions(), r.replicas)
	}
}

// frozen is how many replicas a rough scenario's faults may hold beyond the
// controllers' reach, where there may be no spare machine to stand in.
func (r *replayer) frozen(t float64) int {
	if !r.site.rough {
		return 0
	}
	return r.site.down(t, t)
}

// belowFloor reports whether the controllers may have lost their log, and have
// yet to reach a generation that they might once have applied. Until then they
// must not start an older one anywhere new.
func (r *replayer) belowFloor(since, t float64) bool {
	var reached uint64
	for _, in := range r.intents {
		if in.began <= since {
			reached = in.generation
		}
	}
	return slices.ContainsFunc(r.intents, func(in *intent) bool {
		return in.generation > reached && in.op.At.Seconds() <= t && r.site.mayHaveReformed(in.op.At.Seconds(), t)
	})
}
