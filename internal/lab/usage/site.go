package usage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/lan"
)

const (
	// lookEvery is how often the simulator looks at a cluster's status.
	lookEvery = time.Minute
	// orderTime is how long after a decision the start that it permits can come, on a sound machine.
	orderTime = 15 * time.Second
	// mending is how long a fault can have effects after its end: a silent machine is replaced,
	// and the new instances are proven.
	mending = 20 * time.Minute
)

// site is one cluster, and what may excuse it.
type site struct {
	log      *Log
	cluster  string
	looks    []Look
	faults   []scenario.Fault
	apps     map[string]*placement
	findings []score.Finding
	// judgedUntil is the time from which findings are dropped, unless it is Never.
	judgedUntil time.Duration
}

func newSite(log *Log, cluster string) *site {
	s := &site{log: log, cluster: cluster, looks: log.Looks[cluster]}
	s.faults = only(log.Faults, func(f scenario.Fault) bool { return f.Target.Site == cluster })
	s.apps = map[string]*placement{Web: newPlacement(s, Web), DB: newPlacement(s, DB), Model: newPlacement(s, Model)}
	return s
}

func (s *site) broke(promise score.Promise, t time.Duration, format string, args ...any) {
	if s.judgedUntil != Never && t >= s.judgedUntil {
		return
	}
	text := fmt.Sprintf("on %s at %.0f s: %s", s.cluster, t.Seconds(), fmt.Sprintf(format, args...))
	s.findings = append(s.findings, score.Finding{Promise: promise, Text: text})
}

// given lists the commands that may have reached this cluster by some time.
func (s *site) given(by time.Duration, verbs ...Verb) []*Given {
	return only(s.log.Given, func(g *Given) bool {
		here := len(g.Clusters) == 0 || slices.Contains(g.Clusters, s.cluster)
		return here && g.From <= by && g.Refusal == "" && slices.Contains(verbs, g.Verb)
	})
}

func touches(f scenario.Fault, from, to time.Duration) bool { return f.At <= to && from <= f.At+f.For }

// disturbed reports whether any of the cluster's nodes suffered a fault, or its effects, in some time.
func (s *site) disturbed(from, to time.Duration) bool {
	return s.log.Upgraded || slices.ContainsFunc(s.faults, func(f scenario.Fault) bool { return touches(f, from-mending, to) })
}

// suffered reports whether a machine had a fault in some time, of any kind unless some are given.
func (s *site) suffered(machine int, from, to time.Duration, kinds ...scenario.FaultKind) bool {
	return slices.ContainsFunc(s.faults, func(f scenario.Fault) bool {
		onMachine := f.Target.Role == scenario.Machine && f.Target.Index == machine
		return onMachine && touches(f, from, to) && (len(kinds) == 0 || slices.Contains(kinds, f.Kind))
	})
}

var (
	losingDisk = []scenario.FaultKind{scenario.Wipe, scenario.StaleDisk, scenario.CorruptDisk}
	goingDown  = append([]scenario.FaultKind{scenario.Kill, scenario.KillAgent, scenario.PowerOff}, losingDisk...)
)

// mayHaveForgotten reports whether more disks were lost in some time than the promises assume,
// or the crew gave up those that were silent.
func (s *site) mayHaveForgotten(from, to time.Duration) bool {
	const borne = 2
	lost := only(s.faults, func(f scenario.Fault) bool { return slices.Contains(losingDisk, f.Kind) && touches(f, from, to) })
	sole := slices.ContainsFunc(lost, s.hitsLoneVoter)
	return len(lost) > borne || sole || slices.ContainsFunc(s.log.Overrides[s.cluster], func(t time.Duration) bool { return from <= t && t <= to })
}

// lostEveryDisk reports whether the cluster may have forgotten in some time, and each machine then
// lost its disk or was out of reach. A controller that is alone shares its machine's.
func (s *site) lostEveryDisk(from, to time.Duration) bool {
	if from > to || !s.mayHaveForgotten(from, to) {
		return false
	}
	for machine := range s.looksAround(from, to)[0].Report.Machines {
		loses := func(f scenario.Fault) bool {
			own := f.Target.Index == machine && (f.Target.Role == scenario.Machine || s.hitsLoneVoter(f))
			return own && touches(f, from, to) && (f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk)
		}
		if !slices.ContainsFunc(s.faults, loses) && !s.suffered(machine, to-mending, to) {
			return false
		}
	}
	return true
}

func (s *site) hitsLoneVoter(f scenario.Fault) bool {
	return f.Target.Role == scenario.Controller && f.At < s.log.AloneUntil[s.cluster]
}

// imaged is the earliest time to which all of a cluster's computers were put back at once, or its only keeper was. It may be Never.
func (s *site) imaged() time.Duration {
	old, taken := map[time.Duration]int{}, Never
	for _, f := range only(s.faults, func(f scenario.Fault) bool { return f.Kind == scenario.StaleDisk }) {
		if old[f.At]++; old[f.At] > lan.Replicas || s.hitsLoneVoter(f) {
			taken = min(taken, f.At-cmp.Or(f.By, f.At))
		}
	}
	return taken
}

// skewed counts every node's clock, since sites set theirs by their neighbours'.
func (s *site) skewed() bool {
	return slices.ContainsFunc(s.log.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.SkewClock && f.Target.Role != scenario.Machine })
}

// lost reports whether the ground has been restored from a backup that may lack a command.
func (s *site) lost(g *Given) bool {
	return !g.Crew && s.log.Restored != 0 && s.log.Backup <= g.To && g.From <= s.log.Restored
}

// steadyLook is what the crew was shown throughout some time, if that did not change.
func (s *site) steadyLook(from, to time.Duration) (Look, bool) {
	look := first(s.looks, func(l Look) bool { return l.From <= from && to <= l.To })
	return look, look.To != 0
}

// looksAround has the looks in some time, and the nearest on each side of it.
func (s *site) looksAround(from, to time.Duration) []Look {
	begin, end := 0, len(s.looks)
	for i, look := range s.looks {
		if look.From <= from {
			begin = i
		}
		if look.To >= to {
			end = i + 1
			break
		}
	}
	return s.looks[begin:end]
}

// mayHaveRetired reports whether a machine may have been retired at any moment of some time.
func (s *site) mayHaveRetired(machine int, from, to time.Duration) bool {
	// The ground's request arrives at a time that nobody witnesses. The crew's has taken effect
	// once the cluster has mended, if ever, and the looks show it from then on.
	asked := func(g *Given) bool { return g.Machine == machine && (!g.Crew || min(g.To, g.From+mending) >= from) }
	return slices.ContainsFunc(s.given(to, Retire), asked) ||
		slices.ContainsFunc(s.looksAround(from, to), func(l Look) bool { return l.Report.Retired.Has(machine) })
}

// justEnlisted reports whether a machine may have been enlisted between the looks before some time.
func (s *site) justEnlisted(machine int, t time.Duration) bool {
	return slices.ContainsFunc(s.given(t, Enlist), func(g *Given) bool { return g.Machine == machine && s.mayHaveActed(g, t-2*lookEvery, t) })
}

// mayHaveActed reports whether the cluster may have carried out a one-off request in some time. Its
// answer to the ground says when it did, by its own clock. A cluster that has forgotten one does it again.
func (s *site) mayHaveActed(g *Given, from, to time.Duration) bool {
	answer := first(s.log.Ground.Requests[g.Request].Clusters, func(a api.Answer) bool { return a.Name == s.cluster })
	switch {
	case g.From > to:
		return false
	case g.Crew:
		return g.To >= from
	case answer.Time == nil || s.skewed() || s.mayHaveForgotten(g.From, to):
		return true
	}
	acted := answer.Time.Sub(scenario.Epoch)
	return from <= acted+time.Second && acted <= to+orderTime
}
