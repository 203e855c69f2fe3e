package usage

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// Load is one run of a restore's command.
type Load struct {
	Cluster, App string
	Machine      int
	File         string
	// Data and Found are as in a Process.
	Data  int
	Found bool
	// Done is Never unless it succeeded.
	From, Done time.Duration
}

func (l *Load) String() string {
	return fmt.Sprintf("the restore of %s on machine %d", l.File, l.Machine)
}

// Copy is a file that a cluster has taken from the box from which apps are restored.
type Copy struct {
	Cluster, File string
	// Put is when it was written to the box.
	Put, At time.Duration
	// Order is higher for a newer one.
	Order int64
}

// checkRestores checks that a replica with no data loads the newest copy, that nothing else does, and that nothing runs on half of one.
func (p *placement) checkRestores() {
	loads := only(p.log.Loads, func(l *Load) bool { return l.Cluster == p.cluster && l.App == p.app })
	for _, load := range loads {
		loaded := first(p.log.Copies, func(c Copy) bool { return c.Cluster == p.cluster && c.File == load.File })
		if load.Found {
			p.broke(score.Whole, load.From, "%v ran on data that was there", load)
		} else if newest, kept := p.keptCopy(load.From); kept && loaded.File != "" && loaded.Order < newest.Order {
			p.broke(score.Whole, load.From, "%v passed over %s, which is newer", load, newest.File)
		} else if loaded.File != "" && p.surelyPurged(loaded, load.From) {
			p.broke(score.Ordered, load.From, "%v brought back data that had been purged", load)
		}
	}
	for _, process := range p.processes {
		t := process.From
		if load := first(loads, func(l *Load) bool { return l.Data == process.Data }); load != nil && load.Done > t {
			p.broke(score.Whole, t, "%v started on what %v had left unfinished", process, load)
		}
		if newest, kept := p.keptCopy(t); kept && process.Restores && !process.Found && !p.followsAdoption(process) && !p.purgedSince(newest, process) {
			p.broke(score.Whole, t, "%v started empty, although its cluster had %s to restore", process, newest.File)
		}
	}
}

// followsAdoption reports whether a process may be the first on its machine since someone adopted the data there.
func (p *placement) followsAdoption(process *Process) bool {
	var since time.Duration
	for _, earlier := range p.processes {
		if earlier.Machine == process.Machine && earlier.From < process.From {
			since = earlier.From
		}
	}
	return p.mayHaveDecided(process.Machine, since, process.From, Adopt)
}

// keptCopy is the newest that the cluster had taken a while before some time, if it has lost at most one disk since.
func (s *site) keptCopy(t time.Duration) (newest Copy, kept bool) {
	for _, c := range s.log.Copies {
		lost := only(s.faults, func(f scenario.Fault) bool { return slices.Contains(losingDisk, f.Kind) && touches(f, c.At, t) })
		if c.Cluster == s.cluster && c.At < t-2*lookEvery && len(lost) <= 1 && c.Order >= newest.Order {
			newest, kept = c, true
		}
	}
	return newest, kept
}

// purgedSince reports whether the app was purged between the taking of a copy and the generation of a process. The copy then has purged data.
func (p *placement) purgedSince(c Copy, process *Process) bool {
	return slices.ContainsFunc(p.intents, func(in *intent) bool {
		// The purge was over once status said so, and before any later generation ran.
		overBefore := p.shownRemoved(in) < c.Put && !p.skewed() && !p.mayHaveForgotten(in.From, process.From) ||
			slices.ContainsFunc(p.processes, func(later *Process) bool { return later.Generation > in.Generation && later.From < c.Put })
		return in.Purge && in.Generation < process.Generation && p.outcome(in.Generation).State != api.StateSuperseded && !overBefore
	})
}

// surelyPurged reports whether a purge was asked for after a copy was put, and was over by some time. The cluster dates both by its clock, and must remember that.
func (p *placement) surelyPurged(c Copy, by time.Duration) bool {
	return !p.skewed() && slices.ContainsFunc(p.intents, func(in *intent) bool {
		return in.Purge && c.Put < in.From && p.shownRemoved(in) < by && !p.mayHaveForgotten(in.From, by)
	})
}

func (p *placement) shownRemoved(in *intent) time.Duration {
	return p.firstShown(func(s message.AppStatus) bool { return s.Generation == in.Generation && s.State == message.Removed })
}
