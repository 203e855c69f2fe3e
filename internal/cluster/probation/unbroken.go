package probation

import (
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
)

// Runs that power cuts have ended early add up to no evidence against a crash that comes later.
// So some instance must also have lasted, for as long as one does with no fault unless the release fails for its exits.

// unbroken is that time, to within a review. Where there are enough instances, one exit of each fails the release.
func (j *Judge) unbroken() time.Duration {
	rounds := (order.MostExits-1)/max(1, j.progress.Instances) + 1
	needed := min(j.length()/time.Duration(rounds), j.length()-j.tick())
	if j.progress.Overtime >= j.mostOvertime() {
		return min(needed, steady)
	}
	return needed
}

// mostOvertime bounds the wait for a run of over an hour. A site that is switched off each night has no run of a day.
func (j *Judge) mostOvertime() time.Duration { return 3 * j.length() }

// inherited is the longest run that was still going on at the last leader's last record.
type inherited struct {
	agent  uint64
	lasted time.Duration
	// seen is when this judge first saw the instance, and since its HealthySince then.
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
		lasted, agent, run := f.Now-s.HealthySince, f.Incarnations[s.Machine], &j.inherited
		if agent != 0 && agent == run.agent && len(s.Incidents) == 0 {
			if run.seen == 0 {
				run.seen, run.since = f.Now, s.HealthySince
			}
			if run.since == s.HealthySince {
				lasted = max(lasted, run.lasted+f.Now-run.seen)
			}
		}
		if lasted = min(lasted, j.length()); lasted >= j.progress.Lasted {
			j.progress.Lasted, j.progress.Lasting, j.progress.Longest = lasted, agent, max(lasted, j.progress.Longest)
		}
	}
}
