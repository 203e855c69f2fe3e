package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// votesAlone reports whether the cluster may have a group of one at some time.
func (s *site) votesAlone(t float64) bool { return s.small > 0 && t <= s.growing.to+s.patience }

// findLoneFaults finds what a cluster bears for having one voter: each of that one's faults stops it, and
// only the ground can give back what its disk had.
func (s *site) findLoneFaults() {
	if s.growing.from != never {
		s.headless = append(s.headless, s.growing)
	}
	for _, f := range s.onControllers {
		fault := during(f)
		votes := func(v voters) bool { return v.hit(f) && v.from <= fault.to && fault.from <= v.to }
		if !s.votesAlone(fault.from) || !slices.ContainsFunc(s.voters, votes) || f.Kind == scenario.Split && fault.to < s.growing.from {
			continue
		}
		s.headless = append(s.headless, stretch{fault.from, min(fault.to, s.takenOver(fault.from))})
		s.findWaitForStandby(f)
		mending := stretch{fault.from, s.recovered(fault.to)}
		if losesDisk(f) {
			s.waits, s.reforming, s.emptied = append(s.waits, mending), append(s.reforming, mending), append(s.emptied, mending)
		}
		if f.Kind == scenario.StaleDisk && !f.Told {
			s.putBack = append(s.putBack, mending)
		}
	}
	// A standby has none of the intents that waited, and may not have copied the newest release.
	for _, v := range s.voters[1:] {
		if s.votesAlone(v.from) {
			s.waits = append(s.waits, stretch{v.from, s.recovered(v.from)})
		}
	}
	// A machine on a controller's computer shares its copy of a release, and no other voter has one.
	// A standby's copy matters only once it has taken over.
	for _, e := range s.damaged {
		for _, v := range s.voters {
			from, votes := max(e.T, v.from), e.Machine < s.small && slices.Contains(v.controllers, e.Machine)
			if votes && s.votesAlone(from) && from <= min(v.to, e.T+findingDamage) {
				s.mending[e.App] = append(s.mending[e.App], stretch{from, s.recovered(e.T + findingDamage)})
			}
		}
	}
}

// findWaitForStandby is for a fault of a lone voter. After a restart, that starts nothing until its standby or the ground has answered.
func (s *site) findWaitForStandby(restart scenario.Fault) {
	if s.small < 2 || restart.Kind == scenario.Pause || restart.Kind == scenario.Partition {
		return
	}
	down := during(restart)
	for _, f := range s.onControllers {
		if away := during(f); f != restart && away.from <= down.to+s.notice && down.from <= away.to {
			wait := stretch{down.to, s.answered(down.to+s.patience, s.patience)}
			if !losesDisk(f) {
				wait.to = min(wait.to, max(away.to, down.to))
			}
			s.waits = append(s.waits, wait)
		}
	}
}

// of is the site as one app has it.
func (s *site) of(app string) *site {
	if s == nil || len(s.mending) == 0 {
		return s
	}
	own := *s
	own.waits = slices.Concat(s.waits, s.mending[""], s.mending[app])
	return &own
}

// findingDamage is how long a controller may take to scrub its releases.
const findingDamage = 6 * 3600

// takenOver is the first override from t on.
func (s *site) takenOver(t float64) float64 {
	if at := slices.IndexFunc(s.overrides, func(override float64) bool { return override >= t }); at >= 0 {
		return s.overrides[at]
	}
	return never
}

// excusesGoingBack reports whether a finding is what the one assumption of a small cluster rules out.
// What it starts, what status shows, and where the cluster ends, are judged all the same.
func (s *site) excusesGoingBack(promise Promise, t float64) bool {
	onTheWay := promise == Ordered || promise == Available
	return onTheWay && s.isPutBack(t)
}

// isPutBack reports whether a lone voter may be acting on an old disk.
func (s *site) isPutBack(t float64) bool {
	return slices.ContainsFunc(s.putBack, func(back stretch) bool { return back.from <= t && t <= back.to })
}

// oldDiskKnowsGood reports whether a lone voter may be on a disk from when a version was the last good one.
func (r *replayer) oldDiskKnowsGood(version int, t float64) bool {
	_, wasGood := r.good[version]
	return wasGood && r.site.isPutBack(t)
}

// precedesRemoval reports whether an old disk has started what a removal had ended. That removal is then repeated, and leaves nothing to go back to.
func (r *replayer) precedesRemoval(e record.Event) bool {
	return e.Kind == record.Start && r.site.isPutBack(e.T) && slices.ContainsFunc(r.intents, func(in *intent) bool {
		return in.version == nothing && e.Generation < in.generation && in.generation < r.current
	})
}

// onlyGroundKnowsGood reports whether a lone voter has lost its disk, and no release has taken over since.
// A broken one then goes back to the last that the ground had heard of, which may be none.
func (r *replayer) onlyGroundKnowsGood(t float64) bool {
	return slices.ContainsFunc(r.site.emptied, func(loss stretch) bool {
		return loss.from <= t && !slices.ContainsFunc(r.intents, func(in *intent) bool { return in.outcome == record.Running && loss.from < in.full && in.full <= t })
	})
}

// knowsNoGood reports whether a broken release has none to go back to for that reason.
func (r *replayer) knowsNoGood(t float64) bool {
	return r.onlyGroundKnowsGood(t) && !r.shownGood(nothing, t)
}

// shownGood reports whether the ground had shown a version running by some time, or any if it is nothing.
// One does not count if the ground had shown a newer generation running before the latest loss, and kept that.
func (r *replayer) shownGood(version int, t float64) bool {
	var lost float64
	for _, loss := range r.site.emptied {
		if loss.from <= t {
			lost = max(lost, loss.from)
		}
	}
	var newest uint64
	for _, e := range r.readings {
		forgotten := slices.ContainsFunc(r.site.groundLosses, func(l loss) bool { return l.from <= e.T && l.to <= t && e.Asked <= l.back })
		if e.T < lost && e.State == record.Running && !forgotten {
			newest = max(newest, e.Generation)
		}
	}
	return slices.ContainsFunc(r.readings, func(e record.Event) bool {
		in := r.intent(e.Generation)
		its := version == nothing || in == nil && version == 0 || in != nil && in.version == version
		return e.T <= t && e.State == record.Running && e.Generation >= newest && its
	})
}
