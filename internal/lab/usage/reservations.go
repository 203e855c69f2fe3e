package usage

import (
	"slices"
	"time"

	"lodestar/internal/lab/score"
)

// MachineMemory is what each machine offers, in GiB.
const MachineMemory = 4

// GPUsOf lists those that a machine offers.
func GPUsOf(machine int) []string { return []string{"a", "b"}[:[]int{2, 1, 1, 0}[machine%4]] }

// overfills reports whether two apps together reserve more than a machine offers.
func (s Settings) overfills(other Settings, machine int) bool {
	return s.GPUs+other.GPUs > len(GPUsOf(machine)) || s.Memory+other.Memory > MachineMemory
}

// mayBeCrowdedOut reports whether any service that the other app has been could leave some settings no room on a machine.
func (p *placement) mayBeCrowdedOut(s Settings) bool {
	return p.app != Model && slices.ContainsFunc(p.apps[Other(p.app)].intents, func(in *intent) bool {
		o := in.settings
		return !o.Job && (min(s.GPUs, o.GPUs) > 0 || s.Memory+o.Memory > MachineMemory)
	})
}

// crowdedMachines counts those on which the other app has lately left some settings no room, or keeps that room for its revert.
func (p *placement) crowdedMachines(s Settings, t time.Duration) int {
	other, machines := p.apps[Other(p.app)], map[int]bool{}
	fallback := other.lastGood(t - mending)
	for _, o := range other.processes {
		kept := fallback != nil && o.Generation == fallback.Generation && !o.Once && onProbation(other, t)
		if o.From <= t && (o.To > t-mending || kept) && s.fits(o.Machine) && s.overfills(other.reserved(o), o.Machine) {
			machines[o.Machine] = true
		}
	}
	return len(machines)
}

func onProbation(p *placement, t time.Duration) bool {
	return slices.ContainsFunc(p.looksAround(t-mending, t), func(l Look) bool { return l.app(p.app).Probation.Open() })
}

// mayMisfitHome reports whether a replica must stay on a machine that may lack its label or its devices.
func (s Settings) mayMisfitHome() bool { return s.Stateful && (s.Zone != "" || s.GPUs > 0) }

// reserved is what a process reserves. A service's hook has none of its own.
func (p *placement) reserved(process *Process) Settings {
	if s := p.settingsOf(process); s.Job || !process.Once {
		return s
	}
	return Settings{}
}

// checkReservations checks that each process has its devices, and that the two apps never share one, nor overfill a machine. No fault excuses that.
func (p *placement) checkReservations() {
	other := p.apps[Other(p.app)]
	for _, process := range p.processes {
		own, t := p.reserved(process), process.From
		given := only(GPUsOf(process.Machine), func(gpu string) bool { return slices.Contains(process.GPUs, gpu) })
		if len(given) != own.GPUs || len(process.GPUs) != own.GPUs {
			p.broke(score.Whole, t, "%v started with the GPUs %q, where it reserves %d", process, process.GPUs, own.GPUs)
		}
		for _, o := range only(other.processes, func(o *Process) bool { return o.Machine == process.Machine && o.runsAt(t) }) {
			if slices.ContainsFunc(given, func(gpu string) bool { return slices.Contains(o.GPUs, gpu) }) {
				p.broke(score.Whole, t, "%v started with a GPU that %s has", process, other.app)
			} else if own.overfills(other.reserved(o), process.Machine) {
				p.broke(score.Whole, t, "%v started, where %s leaves it no room", process, other.app)
			}
		}
	}
}
