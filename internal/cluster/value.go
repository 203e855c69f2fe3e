package cluster

import (
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/place"
)

// The keepers record each decision before the log takes it. So the log is only
// ever behind the app's value, whether by a leader's death or by lost disks, and
// one step brings it level again.

// agree brings an app's record and its recorded value level, and reports whether
// that is still under way.
func (c *Controller) agree(a *tracked) bool {
	r, value := a.Record, c.keeper.App(a.Name)
	if a.agreed == r && value.Equal(a.Known) {
		return false
	}
	// Release 1.0 wrote only the log, which is then the first or the newer copy.
	// The log may be from before a declaration, so its choices do not count.
	ahead := value.Merge(r.Extend(value).Prohibitions())
	if !r.Recorded && r.Generation > 0 && r.Generation >= value.Begun.Generation {
		ahead = r.WithHomes(r.Extend(value), c.keeper.Site())
	}
	if !ahead.Equal(a.Known) {
		c.recordValue(a, ahead, func() {})
		return true
	}
	if next := r.Clone(); next.Learn(a.Known, c.now()) && (r.Revision > 0 || !a.Known.Equal(known.App{})) {
		c.commit(a, next, nil)
		return true
	}
	a.agreed = r
	return false
}

// recordValue has the keepers record a value. The app does nothing until then.
func (c *Controller) recordValue(a *tracked, value known.App, done func()) {
	tenure := c.office.Number
	a.committing = true
	if c.office.Declared != c.keeper.Site().Declared { // this leader is about to leave office
		value = value.Prohibitions()
	}
	c.keeper.Record(known.Value{Apps: map[string]known.App{a.Name: value}}, func() {
		if tenure == c.office.Number {
			a.committing, a.Known, a.agreed = false, c.keeper.App(a.Name), nil
			c.touch(a)
			done()
		}
	})
}

// heedMachines stops anything older than what a machine has run, if the keepers
// know less than that. Only an override, or a log lost before there were
// keepers, can have made them forget. It reports whether it is recording.
func (c *Controller) heedMachines(a *tracked, slots []*place.Slot) bool {
	var seen uint64
	for _, s := range slots {
		seen = max(seen, s.Generation)
	}
	ahead := func() bool { return seen > max(a.Known.Begun.Generation, a.Known.Floor.Generation) }
	if ahead() {
		c.recordValue(a, a.Known, func() {
			if ahead() {
				c.recordValue(a, known.App{Floor: known.Floor{Generation: seen}}, func() {})
			}
		})
	}
	return a.committing
}
