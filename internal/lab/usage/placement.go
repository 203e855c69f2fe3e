package usage

import (
	"slices"
	"time"

	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkMachines checks that each process starts on a machine that has its labels and its port, and is in service.
func (p *placement) checkMachines() {
	other := p.apps[Other(p.app)]
	for _, process := range p.processes {
		settings, t := p.settingsOf(process), process.From
		if !slices.ContainsFunc(p.deploysOf(process.Version), func(in *intent) bool { return in.settings.fits(process.Machine) }) {
			p.broke(score.Whole, t, "%v started without its labels", process)
		}
		if p.predecessor(process) != nil || p.disturbed(t, t) {
			continue
		}
		excused := func(l Look) bool {
			return l.Report.Retired.Has(process.Machine) || l.Report.Drained.Has(process.Machine) && !settings.Stateful
		}
		looks := p.looksAround(t-lookEvery, t)
		if len(looks) > 0 && looks[0].From < t-orderTime && len(only(looks, excused)) == len(looks) && !p.justEnlisted(process.Machine, t) {
			p.broke(score.Ordered, t, "%v started, which is drained or retired", process)
		}
		sharesPort := func(o *Process) bool {
			return !o.Once && o.Machine == process.Machine && o.From <= t && t < min(o.Stopped, o.To) && other.settingsOf(o).Port == settings.Port
		}
		if !process.Once && settings.Port != 0 && slices.ContainsFunc(other.processes, sharesPort) {
			p.broke(score.Available, t, "%v started, where %s has its port", process, other.app)
		}
	}
}

// room is how many replicas have a machine that is in service throughout some looks.
func room(settings Settings, looks ...Look) (count int) {
	for machine := range looks[0].Report.Machines {
		out := func(l Look) bool {
			return l.Report.Down.Has(machine) || l.Report.Drained.Has(machine) || l.Report.Retired.Has(machine)
		}
		if settings.fits(machine) && !slices.ContainsFunc(looks, out) {
			count++
		}
	}
	if settings.Replicas == All {
		return count
	}
	return min(count, settings.Replicas)
}

// checkAvailability checks that, with no fault, no stop leaves fewer healthy instances than maxUnavailable allows.
func (p *placement) checkAvailability() {
	for _, process := range p.processes {
		t := process.Stopped
		if t == Never || !process.servesAt(t-1) || p.disturbed(t, t) || len(p.site.given(t, Drain, Retire)) > 0 {
			continue
		}
		if needed := p.mustServe(t); p.serving(t) < needed {
			p.broke(score.Available, t, "%v was stopped, which leaves %d where %d must serve", process, p.serving(t), needed)
		}
	}
}

func (p *placement) serving(t time.Duration) int {
	return len(only(p.processes, func(process *Process) bool { return process.servesAt(t) }))
}

// mustServe goes by the least demanding generation since the last that was shown running.
func (p *placement) mustServe(t time.Duration) int {
	if p.lastGood(t) == nil {
		return 0
	}
	replicas, spareable := p.looks[0].Report.Machines, 0
	for _, in := range p.mayBeInForce(t) {
		if in.mayRemove() || in.origin.settings.Job || in.origin.settings.Port != 0 {
			return 0
		}
		replicas = min(replicas, room(in.origin.settings, p.looksAround(t-mending, t)...)-p.crowdedMachines(in.origin.settings, t))
		spareable = max(spareable, in.origin.settings.MaxUnavailable)
	}
	return replicas - spareable
}

// replacing is how long after a machine's fault its instances may still be replaced for that.
const replacing = 5 * time.Minute

// checkRestarts checks that a settled generation's instance is replaced in place only once for each restart or adoption.
func (p *placement) checkRestarts() {
	replaced := map[int]int{}
	for _, process := range p.processes {
		old, t := p.predecessor(process), process.From
		if old == nil || old.Model != process.Model || old.Stopped == Never || !old.servesAt(old.Stopped-1) || t-old.Stopped > orderTime || p.suffered(process.Machine, t-replacing, t) {
			continue
		}
		looks := p.looksAround(old.Stopped, t)
		changing := func(l Look) bool {
			s := l.app(p.app)
			return s.Generation != process.Generation || s.State != message.Running
		}
		// A machine that is enlisted just after it was drained or retired gets its instance back.
		if len(looks) == 0 || slices.ContainsFunc(looks, changing) || p.justEnlisted(process.Machine, t) || p.wasSpare(old, t) {
			continue
		}
		adopted := slices.ContainsFunc(p.given(t, Adopt), func(g *Given) bool { return p.mayHaveActed(g, old.Stopped-orderTime, t) })
		if p.holdAt(min(old.Stopped, t)) != nil && !adopted { // under maxSurge the start comes first
			p.broke(score.Ordered, t, "%v is a restart during the crew's hold", process)
		}
		replaced[process.Machine]++
		if replaced[process.Machine] > len(p.given(t, Restart, Adopt)) {
			p.broke(score.Ordered, t, "%v is restart number %d there, and fewer were asked for", process, replaced[process.Machine])
		}
	}
}

// wasSpare reports whether an instance may have been stopped as one too many, once a replaced machine
// had returned, and been wanted again by some time because another had died, or was drained or retired, just then.
func (p *placement) wasSpare(old *Process, by time.Duration) bool {
	died := func(e *Process) bool {
		return !e.Once && e.Stopped == Never && old.Stopped-orderTime <= e.To && e.To <= by && p.suffered(e.Machine, by-replacing, by)
	}
	displaced := func(e *Process) bool {
		return e.Machine != old.Machine && e.servesAt(old.Stopped) && slices.ContainsFunc(p.site.given(by, Drain, Retire), func(g *Given) bool {
			return g.Machine == e.Machine && p.mayHaveActed(g, old.Stopped, by)
		})
	}
	replicas := room(p.settingsOf(old), Look{Report: message.Report{Machines: p.looks[0].Report.Machines}})
	wanted := slices.ContainsFunc(p.processes, died) || slices.ContainsFunc(p.processes, displaced)
	return wanted && p.serving(old.Stopped-orderTime) > replicas
}
