package score

import (
	"slices"
	"strings"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

const (
	// recoveryTrips is for a lost charter, a new epoch, a lost release, and one
	// message that goes astray.
	recoveryTrips = 4
	// requesting is the least time that a cluster waits for silent keepers before it
	// asks the ground for a new epoch.
	requesting = 600
	// rejoining is how long a controller that is back may need to read its peers.
	rejoining = 1
)

// voters are the controllers that hold the three places, for a time.
type voters struct {
	stretch
	controllers []int
}

func (v voters) hit(f scenario.Fault) bool {
	return f.Target.Index == scenario.Leader || slices.Contains(v.controllers, f.Target.Index)
}

// noteVoters lets the voters before count on for as long as the news may take.
func (s *site) noteVoters(e record.Event) {
	next := voters{stretch: stretch{e.T, never}}
	for name := range strings.FieldsSeq(e.Name) {
		var target scenario.Target
		if target.UnmarshalText([]byte(name)) == nil {
			next.controllers = append(next.controllers, target.Index)
		}
	}
	s.voters[len(s.voters)-1].to = e.T + s.notice
	s.voters = append(s.voters, next)
}

// findHeadless finds where faults on different voters overlap, which no
// standard scenario has. Two controllers that are back must go on with no word
// from the ground, unless a release has to be sent again.
func (s *site) findHeadless() {
	for i, later := range s.onControllers {
		for _, earlier := range s.onControllers[:i] {
			overlap := stretch{later.At.Seconds(), min(during(earlier).to, during(later).to)}
			if during(earlier).to+rejoining <= overlap.from || onSameController(earlier, later) {
				continue
			}
			if refetch := (stretch{overlap.from, s.recovered(max(overlap.from, overlap.to))}); s.mayLoseReleases(earlier, later, refetch.to) {
				s.waits = append(s.waits, refetch)
			}
			if s.standbyServes(overlap) {
				overlap.to = min(overlap.to, overlap.from+dropping)
			}
			for _, v := range s.voters {
				both := stretch{max(overlap.from, v.from), min(max(overlap.from, overlap.to), v.to)}
				if both.from <= both.to && v.hit(earlier) && v.hit(later) {
					s.headless = append(s.headless, both)
				}
			}
		}
	}
}

// mayLoseReleases reports whether two faults on controllers may take their copies of
// a release, while some machine's copy is gone too, damaged or out of reach.
func (s *site) mayLoseReleases(a, b scenario.Fault, until float64) bool {
	lacks := func(f scenario.Fault) bool { return losesDisk(f) || silences(f) && f.For.Seconds() > requesting }
	gone := slices.ContainsFunc(s.onMachines, func(f scenario.Fault) bool {
		return lacks(f) && during(f).from <= until && (losesDisk(f) || during(b).from <= during(f).to)
	})
	damaged := slices.ContainsFunc(s.damaged, func(e record.Event) bool { return e.T <= during(b).to })
	return lacks(a) && lacks(b) && (losesDisk(a) || losesDisk(b)) && (gone || damaged)
}

func losesDisk(f scenario.Fault) bool {
	return f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk || f.Kind == scenario.CorruptDisk
}

// standbyServes reports whether only two controllers fail in a stretch, one of them
// by falling silent, and the cluster has a standby to take its place.
func (s *site) standbyServes(overlap stretch) bool {
	failing, silent := map[int]bool{}, false
	for _, f := range s.onControllers {
		if during(f).from <= overlap.to && overlap.from <= during(f).to {
			failing[f.Target.Index] = true
			silent = silent || silences(f) && during(f).from <= overlap.from && overlap.to <= during(f).to
		}
	}
	return s.standbys > 0 && len(failing) == 2 && silent && !failing[scenario.Leader]
}

// silences reports whether a fault keeps a node from its fellow replicas while it lasts.
func silences(f scenario.Fault) bool {
	return slices.Contains([]scenario.FaultKind{
		scenario.Kill, scenario.KillAgent, scenario.PowerOff, scenario.Pause, scenario.Partition, scenario.Split, scenario.Wipe, scenario.StaleDisk,
	}, f.Kind)
}

func onSameController(a, b scenario.Fault) bool {
	return a.Target.Index == b.Target.Index && a.Target.Index != scenario.Leader
}

// answered is when the ground's answer to a message can be back, if the ground thinks for a while.
func (s *site) answered(sent, thinking float64) float64 {
	return s.network.arrival(s.network.reach(s.network.ground, s.earliestReturn(sent)+thinking), s.node)
}

// recovered is when the ground can have heard and answered recoveryTrips times.
func (s *site) recovered(t float64) float64 {
	for range recoveryTrips {
		t = s.answered(t+s.patience, s.patience)
	}
	return t
}

// wasHeadless reports whether the controllers may have had no leader at any time
// from one to another.
func (s *site) wasHeadless(from, to float64) bool { return s.touches(s.headless, from, to) }

// mayHaveWaited reports whether the cluster may have been unable to start or record
// anything in that time, for want of a leader, keepers or a release.
func (s *site) mayHaveWaited(from, to float64) bool {
	return s.wasHeadless(from, to) || s.touches(s.waits, from, to)
}

// provedBy is when a cluster must have seen a release proved that had all its replicas at t.
// One that loses its leader or its keepers' memory just then may never see that.
func (s *site) provedBy(t float64) float64 {
	for waited := true; waited; {
		if s.wasHeadless(t, t+s.notice) || s.mayHaveReformed(t, t+s.notice) {
			return never
		}
		waited = false
		for _, wait := range s.waits {
			if over := wait.to + s.patience; wait.from <= t+s.notice && t < over {
				t, waited = over, true
			}
		}
	}
	return t
}

// mayHaveReformed reports whether the ground may have declared a roster in that time.
func (s *site) mayHaveReformed(from, to float64) bool { return s.touches(s.reforming, from, to) }

func (s *site) findUnheardOverrides(cluster string, events []record.Event) {
	for _, t := range s.overrides {
		heard := s.recovered(t)
		for _, e := range events {
			if e.Kind == record.Shown && e.Cluster == cluster && e.Observed != nil && *e.Observed > t {
				heard = min(heard, e.T)
			}
		}
		s.unheardOverrides = append(s.unheardOverrides, stretch{t, heard})
		s.waits = append(s.waits, stretch{t, s.answered(t+s.patience, s.patience)})
	}
}

// overrodeUnheard reports whether the crew had given up keepers by some time, of which the ground knew nothing when it saved an intent.
func (s *site) overrodeUnheard(saved, by float64) bool {
	return slices.ContainsFunc(s.unheardOverrides, func(unheard stretch) bool { return unheard.from <= by && saved <= unheard.to })
}

func (s *site) touches(stretches []stretch, from, to float64) bool {
	return slices.ContainsFunc(stretches, func(h stretch) bool { return h.from <= to && from <= h.to+s.patience })
}
