package usage

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

const (
	// lookEvery is how often the simulator looks at a cluster's status.
	lookEvery = time.Minute
	// orderTime is how long after a decision the start that it permits can come, on a sound machine.
	orderTime = 15 * time.Second
	// mending is how long a fault can have effects after its end: a silent machine is replaced,
	// and the new instances are proven.
	mending = 20 * time.Minute
	// rejoining is how long a node needs to find the others and catch up, while nothing hinders any.
	rejoining = 2 * time.Minute
	// Joining is how long a small cluster needs for its new controllers to vote.
	Joining = 20 * time.Minute
)

// site is one cluster, and what may excuse it.
type site struct {
	log      *Log
	cluster  string
	looks    []Look
	faults   []scenario.Fault
	apps     map[string]*placement
	findings []score.Finding
	// onTheWay is set if findings are dropped while it is onOldImages.
	onTheWay bool
}

func newSite(log *Log, cluster string) *site {
	s := &site{log: log, cluster: cluster, looks: log.Looks[cluster]}
	s.faults = only(log.Faults, func(f scenario.Fault) bool { return f.Target.Site == cluster })
	s.apps = map[string]*placement{Web: newPlacement(s, Web), DB: newPlacement(s, DB), Model: newPlacement(s, Model)}
	return s
}

func (s *site) broke(promise score.Promise, t time.Duration, format string, args ...any) {
	if s.onTheWay && s.onOldImages(t) {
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
	return slices.ContainsFunc(s.faults, func(f scenario.Fault) bool { return touches(f, from-mending, to) })
}

// mayLackPermits reports whether a machine may have found nobody to permit a start at some time.
func (s *site) mayLackPermits(t time.Duration) bool {
	return slices.ContainsFunc(s.faults, func(f scenario.Fault) bool { return hindersNodes(f) && touches(f, t-rejoining, t) })
}

func hindersNodes(f scenario.Fault) bool {
	return f.Kind != scenario.CrashApps && f.Kind != scenario.SkewClock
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
	lost := only(s.faults, func(f scenario.Fault) bool { return slices.Contains(losingDisk, f.Kind) && touches(f, from, to) })
	sole := slices.ContainsFunc(lost, s.hitsLoneVoter)
	return s.tooManyAtOnce(lost) || sole || s.overridden(from, to)
}

func (s *site) overridden(from, to time.Duration) bool {
	return slices.ContainsFunc(s.log.Overrides[s.cluster], func(t time.Duration) bool { return from <= t && t <= to })
}

// tooManyAtOnce reports whether some faults left more keepers without their disks at one moment than the cluster bears.
func (s *site) tooManyAtOnce(lost []scenario.Fault) bool {
	return slices.ContainsFunc(lost, func(last scenario.Fault) bool {
		behind, borne := map[scenario.Target]bool{}, 3
		for _, f := range lost {
			if f.At > last.At || s.caughtUp(f) < last.At {
				continue
			}
			for _, look := range s.looksAround(f.At, s.caughtUp(f)) {
				keepers := look.Report.Keepers
				if len(keepers.Controllers.Members())+len(keepers.Machines.Members()) < 7 {
					borne = 2
				}
				if f.Target.Role != scenario.Machine || keepers.Number == 0 || keepers.Machines.Has(f.Target.Index) {
					behind[f.Target] = true
				}
			}
		}
		return len(behind) > borne
	})
}

// caughtUp is when a node has surely learnt again what it lost with its disk.
func (s *site) caughtUp(loss scenario.Fault) time.Duration {
	calm := loss.At + loss.For
	for {
		next := slices.IndexFunc(s.faults, func(f scenario.Fault) bool { return hindersNodes(f) && f.At <= calm+rejoining && f.At+f.For > calm })
		if next < 0 {
			return calm + rejoining
		}
		calm = s.faults[next].At + s.faults[next].For
	}
}

func (s *site) hitsLoneVoter(f scenario.Fault) bool {
	until := s.log.AloneUntil[s.cluster]
	for _, out := range s.faults { // new controllers cannot join one that is out of reach
		if out.Target == f.Target && hindersNodes(out) && until != 0 && out.At < until-Joining+rejoining && until < out.At+out.For {
			until = out.At + out.For + rejoining
		}
	}
	return f.Target.Role == scenario.Controller && f.At < until
}

// onOldImages reports whether all of a cluster's computers, or its only keeper, have been put back with nobody's word
// by some time, and the cluster has yet to find that out and catch up.
func (s *site) onOldImages(t time.Duration) bool {
	old := map[time.Duration]int{}
	return slices.ContainsFunc(s.faults, func(f scenario.Fault) bool {
		if f.Kind != scenario.StaleDisk || f.Told || f.At > t {
			return false
		}
		old[f.At]++
		return (old[f.At] > lan.Replicas || s.hitsLoneVoter(f)) && !slices.ContainsFunc(s.looks, func(l Look) bool {
			knows := slices.ContainsFunc(l.Report.Losses, func(loss message.Loss) bool { return loss.Kind == message.LostHistory })
			return f.At < l.From && l.From < t-mending && knows && len(l.Report.Problems) == 0
		})
	})
}

func (s *site) skewed() bool { return s.skewedBy(Never) }

// skewedBy counts the relays' and the ground's clocks too, since a cluster sets its own by theirs. It may keep that error after they are right again.
func (s *site) skewedBy(t time.Duration) bool {
	return slices.ContainsFunc(s.log.Faults, func(f scenario.Fault) bool {
		return f.Kind == scenario.SkewClock && f.At <= t && f.Target.Role != scenario.Machine && (f.Target.Role != scenario.Controller || f.Target.Site == s.cluster)
	})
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
	// The crew's request has taken effect once the cluster has mended, if ever. The looks show either kind from then on.
	asked := func(g *Given) bool {
		return g.Machine == machine && (g.Crew && min(g.To, g.From+mending) >= from || !g.Crew && s.mayHaveActed(g, from, to))
	}
	return slices.ContainsFunc(s.given(to, Retire), asked) ||
		slices.ContainsFunc(s.looksAround(from, to), func(l Look) bool { return l.Report.Retired.Has(machine) })
}

// justEnlisted reports whether a machine may have been enlisted between the looks before some time.
func (s *site) justEnlisted(machine int, t time.Duration) bool {
	return slices.ContainsFunc(s.given(t, Enlist), func(g *Given) bool { return g.Machine == machine && s.mayHaveActed(g, t-2*lookEvery, t) })
}

// mayHaveActed reports whether the cluster may have carried out a one-off request in some time. Its
// answer to the ground says when it did, by its own clock. A cluster that has forgotten one does it again, and answers for that time.
func (s *site) mayHaveActed(g *Given, from, to time.Duration) bool {
	answer := first(s.log.Ground.Requests[g.Request].Clusters, func(a api.Answer) bool { return a.Name == s.cluster })
	switch {
	case g.From > to:
		return false
	case g.Crew:
		return g.To >= from
	case answer.Time == nil || s.skewed():
		return true
	}
	acted := answer.Time.Sub(scenario.Epoch)
	return from <= acted+time.Second && acted <= to+orderTime || s.mayHaveForgotten(g.From, max(to, acted))
}
