package score

import (
	"maps"
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// replayer follows the processes of one app on one cluster.
type replayer struct {
	*history
	replicas int

	live    map[string]int     // process -> version
	running map[int]int        // version -> processes
	stopped map[string]float64 // process -> when
	// good maps each healthy version to when another took over from it.
	good map[int]float64
	// complete are the good versions that run on all their replicas.
	complete  map[int]bool
	installed bool
	// progress is when the app last had its replicas, or gained a good one.
	progress float64
	// whole is when it last had them all.
	whole float64

	current   uint64               // the newest generation begun
	fence     uint64               // the newest generation settled
	onMachine map[int]record.Event // the latest start
	hooked    map[uint64]bool
	// tried lists the machines that started each generation's own version.
	tried map[uint64]map[int]bool
}

// replay checks hooks, starts and stops. It sets each intent's began, possible
// and settled.
func (h *history) replay(end float64) {
	r := &replayer{
		history: h, replicas: min(h.spec.Replicas, h.site.machines), installed: h.preinstalled,
		live: map[string]int{}, running: map[int]int{}, stopped: map[string]float64{}, good: map[int]float64{}, complete: map[int]bool{},
		onMachine: map[int]record.Event{}, hooked: map[uint64]bool{}, tried: map[uint64]map[int]bool{},
	}
	if h.preinstalled {
		r.good[0] = never
		if len(h.acts) == 0 || h.acts[0].T > rounding {
			h.broke(Available, 0, "the preinstalled release is not running")
		}
	}
	timeOf := func(i int) float64 {
		if i < len(h.acts) {
			return h.acts[i].T
		}
		return end
	}
	if !h.preinstalled {
		r.noteOutcomes(0, timeOf(0), r.replicas) // an app can be removed before it ever ran
	}
	for i, e := range h.acts {
		next := timeOf(i + 1)
		before := r.healthy(e.T)
		r.apply(e)
		need := max(1, min(r.replicas, h.site.machines-h.site.down(e.T, e.T)))
		r.noteTakeover(e, need)
		removal := r.noteOutcomes(e.T, next, need)
		if e.T >= removal {
			r.installed = r.installed && len(r.live) > r.frozen(e.T)
		} else if r.installed {
			r.checkStop(e, before)
			r.checkAvailable(min(next, removal))
			// A removal leaves no trace if only frozen machines had the app.
			r.installed = next < removal || !h.site.rough || len(r.live) > h.site.down(removal, next)
		}
	}
	r.checkEnd(end)
}

func (r *replayer) apply(e record.Event) {
	switch e.Kind {
	case record.Hook:
		r.checkOrder(e)
		if r.hooked[e.Generation] {
			r.broke(Ordered, e.T, "the hook of generation %d ran twice", e.Generation)
		}
		r.hooked[e.Generation] = true
	case record.Start:
		if !e.Intact {
			r.broke(Whole, e.T, "started with missing or damaged files")
		}
		r.checkOrder(e)
		r.checkStart(e)
		r.noteStart(e)
	default:
		if version, ok := r.live[e.ID]; ok {
			delete(r.live, e.ID)
			r.running[version]--
			r.stopped[e.ID] = e.T
		}
	}
}

func (r *replayer) checkOrder(e record.Event) {
	own := r.intent(e.Generation)
	opens := own != nil && own.began == never
	// Until a rollout settles, a lost replica may still be replaced by an old one.
	if e.Generation < r.fence || e.Generation < r.current && (opens || e.Kind == record.Hook) {
		r.broke(Ordered, e.T, "generation %d applied after %d", e.Generation, r.current)
	}
	if own != nil && e.T < own.floor-rounding {
		r.broke(Possible, e.T, "generation %d acted before any link could have brought it", e.Generation)
	}
	for _, in := range r.intents {
		if in.op.Required && e.T < in.waived && r.current <= in.generation && in.generation < e.Generation && in.settled == never {
			r.broke(Ordered, e.T, "generation %d passed required generation %d", e.Generation, in.generation)
		}
		if in.generation >= e.Generation && in.began == never && (in != own || e.Kind == record.Hook) && (in.version != nothing || !r.unasked(e)) {
			// What looked like its outcome came too soon, unless the only disk that knew has been put back.
			in.settled = never
			if !r.site.isPutBack(e.T) {
				in.possible = never
			}
		}
	}
	if opens {
		own.began = e.T
		if r.site.rough && own.outcome == record.Running && r.running[own.version] > 0 {
			r.good[own.version] = never // left running by a frozen machine, and wanted again
		}
		for version := range r.good {
			// The release that only just took over may not have proved itself.
			if own.op.Broken && r.stillGood(version, e.T) {
				r.good[version] = never
			}
		}
	}
	r.current = max(r.current, e.Generation)
}

func (r *replayer) stillGood(version int, t float64) bool {
	replaced, ok := r.good[version]
	return ok && replaced > t-r.site.patience
}

// healthy counts the processes of good versions.
func (r *replayer) healthy(t float64) (count int) {
	for version := range r.good {
		if r.stillGood(version, t) {
			count += r.running[version]
		}
	}
	return count
}

// wants reports whether a version is that of the newest generation begun.
func (r *replayer) wants(version int) bool {
	in := r.intent(r.current)
	return in != nil && in.version == version
}

// unasked reports whether a start only replaces a crashed instance, on a machine
// that can ask nobody. The instance would have run on, so its start does not
// show that a removal had yet to happen on the others.
func (r *replayer) unasked(e record.Event) bool {
	last := r.onMachine[e.Machine]
	stopped, ok := r.stopped[last.ID]
	_, good := r.good[e.Version]
	return ok && good && e.Kind == record.Start && e.Generation >= last.Generation && e.Version == last.Version &&
		suffers(r.site.onMachines, e.Machine, stopped, rounding, scenario.CrashApps) && r.site.alone(e.Machine, e.T)
}

func (r *replayer) checkStart(e record.Event) {
	switch own := r.intent(e.Generation); {
	case own != nil && own.version == e.Version:
		r.try(own, e)
	case r.onlyGroundKnowsGood(e.T) && r.shownGood(e.Version, e.T), r.revertsPastUndone(own, e.Version):
		r.good[e.Version] = never
	case r.oldDiskKnowsGood(e.Version, e.T):
	case !r.stillGood(e.Version, e.T), own != nil && !own.op.Broken && r.proven(own, e.T):
		r.broke(Whole, e.T, "started version %d, which is neither intended nor the last good one", e.Version)
	}
	if before := r.onMachine[e.Machine].Generation; e.Generation < before {
		r.broke(Ordered, e.T, "machine %d started generation %d after %d", e.Machine, e.Generation, before)
	}
}

// revertsPastUndone reports whether a broken deploy has superseded a rollback, and a version is the good one before that which was to be left.
func (r *replayer) revertsPastUndone(own *intent, version int) bool {
	replaced, wasGood := r.good[version]
	since := func(other float64) bool { return replaced < other && other != never }
	if own == nil || !own.op.Broken || !wasGood || slices.ContainsFunc(slices.Collect(maps.Values(r.good)), since) {
		return false
	}
	rolledBack := false
	for _, in := range slices.Backward(r.intents) {
		switch {
		case in.generation >= own.generation:
		case in.op.Kind == scenario.Rollback && in.settled == never:
			rolledBack = true
		case rolledBack: // this is what it undoes
			return in.op.Kind != scenario.Rollback && !in.op.Broken && in.began != never && r.good[in.version] == never
		case !in.op.Broken && in.settled != never:
			return false
		}
	}
	return false
}

func (r *replayer) noteStart(e record.Event) {
	if e.Generation >= r.onMachine[e.Machine].Generation {
		r.onMachine[e.Machine] = e
	}
	r.live[e.ID] = e.Version
	r.running[e.Version]++
	if _, ok := r.good[e.Version]; ok {
		r.progress = e.T
	}
}

// proven reports whether the cluster must know that an intent has settled, and
// so has no more use for the release before.
func (r *replayer) proven(in *intent, t float64) bool {
	if !r.site.rough {
		return in.settled < t
	}
	return in.settled != never && r.fence >= in.generation && r.provedBy(in.settled)+r.site.notice < t
}

// provedBy is never if a newer generation may have displaced the current one during a wait.
func (r *replayer) provedBy(t float64) float64 {
	by := r.site.provedBy(r.resumedBy(t))
	if by > t && slices.ContainsFunc(r.intents, func(in *intent) bool { return in.generation > r.current && in.floor <= by }) {
		return never
	}
	return by
}

// try notes a start of an intent's own version.
func (r *replayer) try(in *intent, e record.Event) {
	if r.tried[in.generation] == nil {
		r.tried[in.generation] = map[int]bool{}
	}
	machines := r.tried[in.generation]
	if in.op.Broken {
		in.possible = min(in.possible, e.T)
	} else {
		r.good[e.Version] = never
		if in.settled < e.T && e.T < in.settled+r.site.notice && len(machines) < r.replicas {
			in.settled = never // the machines taken for down were only next in line
		}
	}
	machines[e.Machine] = true
}

// noteTakeover ends the other versions' time once one has all its replicas.
func (r *replayer) noteTakeover(e record.Event, need int) {
	t := e.T
	for _, version := range slices.Sorted(maps.Keys(r.good)) {
		was := r.complete[version]
		r.complete[version] = r.running[version] >= need
		if was || !r.complete[version] || r.site.rough && (e.Kind != record.Start || e.Version != version || r.surplus(e)) {
			continue
		}
		if !r.site.rough || r.running[version] >= r.replicas {
			for other, replaced := range r.good {
				r.good[other] = min(replaced, r.provedBy(t))
			}
		}
		r.good[version], r.installed = never, r.installed || !r.precedesRemoval(e)
	}
}

// surplus reports whether a start is of the release before, while its generation's
// own runs on all its replicas. A machine that returns during the trial makes one.
func (r *replayer) surplus(e record.Event) bool {
	own := r.intent(e.Generation)
	return own != nil && own.outcome == record.Running && own.version != e.Version && r.running[own.version] >= r.replicas
}

// noteOutcomes notes which intents' outcomes hold from t until next. It returns
// when a removal may first have begun.
func (r *replayer) noteOutcomes(t, next float64, need int) (removal float64) {
	removal = never
	for _, in := range r.intents {
		earliest := in.floor - rounding
		if in.generation < r.current || earliest > next {
			continue
		}
		var could, seen bool
		switch machines := len(r.tried[in.generation]); {
		case in.version == nothing:
			removal = min(removal, earliest)
			could, seen = len(r.live) <= r.site.down(t, next), len(r.live) == 0 && t >= earliest
		case in.op.Broken:
			seen = machines > 0 && r.running[in.version] == 0 && (r.healthy(t) >= need || !r.installed)
			seen = seen || machines > 0 && r.knowsNoGood(t) // it stays, as a first install does
		default:
			// A replica that a fault has just taken away still counts.
			could = r.complete[in.version] || min(machines, r.running[in.version]+r.site.down(t, t)) >= need
			seen = could && in.generation == r.current
		}
		if could {
			in.possible = min(in.possible, max(t, in.floor))
		}
		if seen {
			in.settled = min(in.settled, t)
		}
		if seen && in.generation == r.current && r.beyondDoubt(in, t) {
			r.fence, in.full = r.current, min(in.full, t)
		}
	}
	return removal
}

// beyondDoubt reports whether an intent that looks settled is so without
// counting on machines that faults may have taken.
func (r *replayer) beyondDoubt(in *intent, t float64) bool {
	switch {
	case !r.site.rough:
		return true
	case in.outcome == record.Running:
		return r.running[in.version] >= r.replicas
	}
	return r.site.down(t, t) == 0
}

func (r *replayer) versions() []int { return slices.Sorted(maps.Values(r.live)) }

func (r *replayer) checkEnd(end float64) {
	var unhooked []uint64
	for _, generation := range slices.Sorted(maps.Keys(r.tried)) {
		if !r.hooked[generation] {
			unhooked = append(unhooked, generation)
		}
	}
	if len(unhooked) > r.site.faults {
		r.broke(Ordered, end, "generations %v ran without their hooks, more than faults can explain", unhooked)
	}
	due := slices.DeleteFunc(slices.Clone(r.intents), func(in *intent) bool { return (in.lost || in.gated) && in.began == never })
	if len(due) == 0 {
		return
	}
	var wanted, right int
	switch last := due[len(due)-1]; {
	case last.outcome == record.Running:
		wanted, right = r.replicas, r.running[last.version]
	case last.op.Broken && r.installed:
		return
	case last.op.Broken:
		right = r.healthy(end)
	}
	if max(wanted, len(r.live))-right > r.site.down(end, end) {
		r.broke(NeverDropped, end, "ends running versions %v, not %d of the intended one", r.versions(), wanted)
	}
}
