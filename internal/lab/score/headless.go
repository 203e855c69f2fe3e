package score

import (
	"slices"

	"lodestar/internal/lab/scenario"
)

const (
	// recoveryTrips is for a lost charter, a new epoch, a lost release, and one
	// message that goes astray.
	recoveryTrips = 4
	// pleading is the least time that controllers are without a group before
	// they ask the ground for a new epoch.
	pleading = 600
	// rejoining is how long a controller that is back may need to read its peers.
	rejoining = 1
)

// findHeadless finds where faults on different controllers overlap, which no
// standard scenario has. The faults are in order of time.
func (s *site) findHeadless(faults []scenario.Fault) {
	for len(faults) > 0 {
		count, end := 1, during(faults[0]).to
		for ; count < len(faults) && during(faults[count]).from <= end+s.notice; count++ {
			end = max(end, during(faults[count]).to)
		}
		s.excuseOverlaps(faults[:count], end)
		faults = faults[count:]
	}
}

// excuseOverlaps takes faults that follow each other with no pause until end.
// Controllers that are all back with two disks before a plea can be answered
// simply go on. Others may need a new epoch.
func (s *site) excuseOverlaps(faults []scenario.Fault, end float64) {
	var lost []scenario.Fault
	for _, f := range faults {
		losesDisk := f.Kind == scenario.Wipe || f.Kind == scenario.StaleDisk || f.Kind == scenario.CorruptDisk
		if losesDisk && (len(lost) == 0 || !onSameController(lost[0], f)) {
			lost = append(lost, f)
		}
	}
	// One that is cut off pleads by itself, before any overlap.
	goesOn := len(lost) < 2 && end+s.notice < s.answered(faults[0].At.Seconds()+pleading, 0)
	for i, later := range faults {
		for _, earlier := range faults[:i] {
			from, over := later.At.Seconds(), min(during(earlier).to, during(later).to)
			switch {
			case during(earlier).to+rejoining <= from, onSameController(earlier, later):
			case goesOn:
				s.headless = append(s.headless, stretch{from, end})
			default:
				recovery := stretch{from, s.recovered(max(over, from))}
				s.headless, s.reforming = append(s.headless, recovery), append(s.reforming, recovery)
			}
		}
	}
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

// wasHeadless reports whether the controllers may have been unable to act at
// any time from one to another.
func (s *site) wasHeadless(from, to float64) bool { return s.touches(s.headless, from, to) }

// mayHaveReformed reports whether they may have begun a new epoch in that time.
func (s *site) mayHaveReformed(from, to float64) bool { return s.touches(s.reforming, from, to) }

func (s *site) touches(stretches []stretch, from, to float64) bool {
	return slices.ContainsFunc(stretches, func(h stretch) bool { return h.from <= to && from <= h.to+s.patience })
}
