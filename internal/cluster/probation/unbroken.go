package probation

import (
	"cmp"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
)

// Runs that power cuts have ended early add up to no evidence against a crash that comes later.
// So some instance must also have lasted, for as long as one does with no fault unless the release fails for its exits.

// conclusive is that time, to within a review. Where there are enough instances, one exit of each fails the release.
func (j *Judge) conclusive() time.Duration {
	rounds := (order.MostExits-1)/max(1, j.progress.Instances) + 1
	return min(j.length()/time.Duration(rounds), j.length()-j.tick())
}

// unbroken is the run that the release needs by now in order to pass.
func (j *Judge) unbroken() time.Duration {
	if j.progress.Overtime >= j.mostOvertime() {
		return min(j.conclusive(), steady)
	}
	return j.conclusive()
}

// Overtime is that of a release which passes with no conclusive run, and otherwise zero.
func (j *Judge) Overtime() time.Duration {
	if j.progress.Overtime < j.mostOvertime() || j.progress.Longest >= j.conclusive() {
		return 0
	}
	return j.progress.Overtime
}

// mostOvertime bounds the wait for a run of over an hour. A site that is switched off each night has no run of a day.
func (j *Judge) mostOvertime() time.Duration { return 3 * j.length() }

// run is one instance's time in good health.
type run struct {
	// id is its order.Slot.Spell, or the incarnation of an agent that names none.
	id     uint64
	lasted time.Duration
	// seen is when this judge last saw it, and since its slot's HealthySince then.
	seen, since time.Duration
}

func (j *Judge) noteLongest(f Facts, healthy []*place.Slot) {
	instances := 0
	for _, s := range f.Slots {
		if s.Version != 0 {
			instances++
		}
	}
	j.progress.Instances, j.progress.Lasting, j.progress.Lasted = max(j.progress.Instances, instances), 0, 0
	for _, s := range healthy {
		r := j.runOf(s, f)
		j.runs[s.Machine] = r
		if lasted := min(r.lasted, j.length()); lasted >= j.progress.Lasted {
			j.progress.Lasted, j.progress.Lasting, j.progress.Longest = lasted, r.id, max(lasted, j.progress.Longest)
		}
	}
}

// runOf is that of a healthy slot. It goes on after a time out of sight, as while its agent restarts, but that time does not count.
func (j *Judge) runOf(s *place.Slot, f Facts) run {
	r := run{id: cmp.Or(s.Spell, f.Incarnations[s.Machine]), lasted: f.Now - s.HealthySince, seen: f.Now, since: s.HealthySince}
	last, met := j.runs[s.Machine]
	if !met {
		last = run{id: j.inherited.id, lasted: j.inherited.lasted, seen: r.seen, since: r.since}
	}
	unbroken := s.Spell != 0 || last.since == r.since && len(s.Incidents) == 0
	if r.id != 0 && r.id == last.id && unbroken {
		r.lasted = max(r.lasted, last.lasted+f.Now-max(last.seen, r.since))
	}
	return r
}
