package usage

import (
	"slices"
	"strconv"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkReplicas checks that a stateful replica runs once, and on the data that it last had.
func (p *placement) checkReplicas() {
	last, owners := map[string]*Process{}, map[int]*Process{}
	for _, process := range p.processes {
		if process.Once && !p.settingsOf(process).Job {
			continue
		}
		if process.Replica == "" { // the data is nobody's from now on
			clear(last)
			clear(owners)
			continue
		}
		before, owner, t := last[process.Replica], owners[process.Data], process.From
		last[process.Replica], owners[process.Data] = process, process
		if owner != nil && owner.Replica != process.Replica && !p.wasStateless(owner, process) && !p.suffered(process.Machine, owner.From, t, scenario.StaleDisk) {
			p.broke(score.Whole, t, "%v started on the data of replica %s", process, owner.Replica)
		}
		switch {
		case before == nil:
		case before.runsAt(t) && !process.Once && !before.Once && !p.mayOutlive(before, process):
			p.broke(score.Whole, t, "%v started while it ran on machine %d", process, before.Machine)
		case p.gaveUp(before, process):
		case before.Data != process.Data:
			p.broke(score.Whole, t, "%v started without its data, which it had on machine %d", process, before.Machine)
		case p.wentBackUntold(before, process):
			p.broke(score.Whole, t, "%v started on a copy of its data from before %v, and status did not say so", process, before)
		}
	}
}

// wentBackUntold reports whether a replica's disk has been put back to before a new version started on it, with no word of that.
// The cluster must have been sound at that start, and must have kept its memory since.
func (p *placement) wentBackUntold(before, next *Process) bool {
	undoes := func(f scenario.Fault) bool {
		own := f.Kind == scenario.StaleDisk && f.Target.Role == scenario.Machine && f.Target.Index == before.Machine
		between := before.From < f.At && f.At < next.From
		return own && between && f.At-f.By < before.From
	}
	noted := !before.Once && p.predecessor(before) == nil && !p.disturbed(before.From, before.From+lookEvery)
	told := p.toldOfLoss(before.From, p.log.Now) || p.mayHaveForgotten(before.From, p.log.Now)
	return noted && slices.ContainsFunc(p.faults, undoes) && !told
}

func (p *placement) purgedBetween(before, next *Process) bool {
	return slices.ContainsFunc(p.intents, func(in *intent) bool {
		return in.Purge && before.Generation < in.Generation && in.Generation < next.Generation
	})
}

// mayOutlive reports whether a replica's process may run beside its next one: someone has said that its
// machine is off, or the two are not the same replica, since the app was purged or stateless in between.
func (p *placement) mayOutlive(before, next *Process) bool {
	saidOff := func(g *Given) bool { return g.Machine == before.Machine && g.SwitchedOff }
	return slices.ContainsFunc(p.site.given(next.From, Retire), saidOff) || p.purgedBetween(before, next) || p.wasStateless(before, next)
}

// gaveUp reports whether someone gave up the data of a replica's process before its next one, or was told of its loss.
func (p *placement) gaveUp(before, next *Process) bool {
	number, _ := strconv.Atoi(before.Replica) // the agent wrote it
	purged := p.purgedBetween(before, next)
	// Lowering replicas leaves the higher numbers' data only until a lower one needs the machine.
	lowered := slices.ContainsFunc(p.intents, func(in *intent) bool {
		return in.Verb == Deploy && in.From < next.From && in.settings.Replicas <= number
	})
	setAside := slices.ContainsFunc(p.log.Deletions, func(d Deletion) bool { return d.Data == before.Data && d.SetAside })
	// A disk keeps only what it has synced, so a machine that goes down just after it has made a directory may come back without it.
	made := first(p.processes, func(e *Process) bool { return e.Data == before.Data && e.Replica == before.Replica }).From
	wentDown := before.From < made+lookEvery && p.suffered(before.Machine, before.From, min(made+lookEvery, next.From), goingDown...)
	unsynced := p.log.Unsynced[before.Data] && !next.Found && next.Machine == before.Machine && wentDown
	// An old disk with an earlier directory of the same replica looks like any restart, unless the keepers know of later use.
	oldDirectory := next.Found && next.Machine == before.Machine && p.suffered(before.Machine, before.From, next.From, scenario.StaleDisk)
	wiped := p.suffered(before.Machine, before.From, next.From, scenario.Wipe, scenario.StaleDisk)
	told := wiped && (p.toldOfLoss(before.From, next.From) || p.nobodyKnows(before, next))
	decided := p.mayHaveDecided(before.Machine, before.From, next.From, Discard) || p.mayHaveDecided(next.Machine, before.From, next.From, Adopt)
	givenUp := purged || lowered && setAside || decided || p.mayHaveRetired(before.Machine, before.From, next.From)
	return givenUp || unsynced || oldDirectory && !p.wentBackUntold(before, next) || told || p.wasStateless(before, next)
}

// mayHaveDecided reports whether the cluster may have carried out a person's word on a machine's data in some time.
func (p *placement) mayHaveDecided(machine int, from, to time.Duration, verb Verb) bool {
	return slices.ContainsFunc(p.given(to, verb), func(g *Given) bool { return g.Machine == machine && p.mayHaveActed(g, from, to) })
}

// toldOfLoss reports whether status said in some time, or just after it, that data is lost. A further loss of disks may take that word too.
func (p *placement) toldOfLoss(from, to time.Duration) bool {
	says := func(loss message.Loss) bool { return loss.Kind == message.LostData && loss.App == p.app }
	return p.mayHaveForgotten(to, to+mending) ||
		slices.ContainsFunc(p.looksAround(from, to+lookEvery), func(l Look) bool { return slices.ContainsFunc(l.Report.Losses, says) })
}

// nobodyKnows reports whether all word of a replica's data may have gone with the cluster's disks: the
// ground had not heard of the crew's retirement of the machine that it returns to.
// An empty disk shows that something may be gone, so this takes an old one.
func (p *placement) nobodyKnows(before, next *Process) bool {
	if !p.suffered(before.Machine, before.From, next.From, scenario.StaleDisk) {
		return false
	}
	retiredUnheard := slices.ContainsFunc(p.site.given(before.From, Retire), func(g *Given) bool {
		tells := func(r Report) bool { return r.Cluster == p.cluster && r.AsOf > g.To && p.groundKnew(r.At, before.To) }
		return g.Crew && g.Machine == next.Machine && !slices.ContainsFunc(p.log.Reports, tells)
	})
	return retiredUnheard && p.returnsToUnmarkedData(before, next)
}

// returnsToUnmarkedData reports whether a replica's new home was lost with the cluster's memory, and it starts on
// its former one. That machine had been away ever since the move, so nobody could mark its data as stale.
func (p *placement) returnsToUnmarkedData(before, next *Process) bool {
	on := func(data int) *Process {
		return first(p.processes, func(e *Process) bool { return e.Data == data && e.Replica == next.Replica })
	}
	moved := on(before.Data).From
	for t := moved + lookEvery; t < before.To && t < next.From; t += lookEvery {
		if !p.suffered(next.Machine, t-lookEvery, t) {
			return false
		}
	}
	lost := p.suffered(before.Machine, before.From, next.From, scenario.Wipe, scenario.StaleDisk) && p.mayHaveForgotten(before.From, next.From)
	return lost && next.Machine != before.Machine && on(next.Data).From < moved
}

// groundKnew reports whether the ground had shown something by some time, and not between a backup and its restore.
func (s *site) groundKnew(shown, by time.Duration) bool {
	forgotten := s.log.Restored != 0 && s.log.Backup <= shown && shown <= s.log.Restored+lookEvery
	return shown < by && !forgotten
}

// wasStateless reports whether the app may have gone to a spec that is not stateful between two
// processes, by a new generation or by a revert, although no instance of that started.
func (p *placement) wasStateless(before, next *Process) bool {
	proven := p.firstShown(func(s message.AppStatus) bool {
		return s.State == message.Running && s.Release.String() == before.Release
	}) < next.From
	mayRevert := !proven || len(p.given(next.From, Revert)) > 0
	return slices.ContainsFunc(p.intents, func(in *intent) bool {
		between := in.Generation < next.Generation && (mayRevert || before.Generation < in.Generation)
		return between && in.origin != nil && !in.origin.settings.Stateful && p.outcome(in.Generation).State != api.StateSuperseded
	})
}

// checkPurges checks that a purge deletes all data from before it, and that nothing else deletes any.
func (p *placement) checkPurges() {
	makers, newest := map[int]*Process{}, map[int]uint64{}
	for _, process := range p.processes {
		if makers[process.Data] == nil {
			makers[process.Data] = process
		}
		newest[process.Data] = max(newest[process.Data], process.Generation)
		purge := first(p.intents, func(in *intent) bool {
			between := makers[process.Data].Generation < in.Generation && in.Generation < process.Generation
			return in.Purge && between && (p.outcome(in.Generation).State == api.StateRemoved || p.unconditional(in))
		})
		if purge != nil {
			p.broke(score.Ordered, process.From, "%v found data that generation %d had purged", process, purge.Generation)
		}
	}
	for _, d := range p.log.Deletions {
		if d.Cluster != p.cluster || d.App != p.app || d.SetAside {
			continue
		}
		if !slices.ContainsFunc(p.intents, func(in *intent) bool {
			due := in.At+in.Staged-lookEvery <= d.At || p.skewed()
			return in.Purge && in.Generation > newest[d.Data] && in.From <= d.At && due
		}) {
			p.broke(score.Ordered, d.At, "data of generation %d was deleted, which nobody had purged", newest[d.Data])
		}
	}
}

// unconditional reports whether nothing could hold a generation back, so that no later one could withdraw it.
func (p *placement) unconditional(in *intent) bool {
	return in.Staged == 0 && in.wave <= 1 && !p.steered(in, Pause, Never) && !p.lost(in.Given)
}
