package cluster

import (
	"time"

	"lodestar/internal/cluster/place"
)

// The keepers that an override gave up may have seen to any time of a schedule before it. The override is dated by a clock
// that may have been wrong, so a controller also counts from the moment at which it learned of it.

// justNow is how old an override can be when the controller that it put in charge begins work.
const justNow = 5 * time.Minute

type seenDoubt struct {
	nonce uint64
	// at is the latest that the override can have been made, by the loop's elapsed time.
	at time.Duration
	// open is set if the ground had yet to answer, and fresh if the override had also only just been made.
	open, fresh bool
}

func (c *Controller) noteDoubt() {
	if doubt := c.keeper.Site().Doubt; doubt.Nonce != c.seenDoubt.nonce {
		age := c.node.Now().Sub(time.Unix(doubt.Time, 0))
		c.seenDoubt = seenDoubt{doubt.Nonce, c.loop.Elapsed(), doubt.Open(), doubt.Open() && age.Abs() < justNow+c.wall(place.Hiccup)}
		if c.seenDoubt.fresh {
			c.seenDoubt.at -= max(age, 0)
		}
	}
}

// givenUpAt is the time of the last such override by the present clock, in Unix seconds. It is 0 if that is unknown, or there was none.
func (c *Controller) givenUpAt(a *tracked) int64 {
	c.noteDoubt()
	site := c.keeper.Site()
	dated := time.Unix(site.Doubt.Time, 0)
	seen := c.node.Now().Add(c.seenDoubt.at - c.loop.Elapsed())
	latest := seen
	if until := time.Unix(site.Doubt.Until, 0); site.Doubt.Until != 0 && until.Before(seen) {
		latest = until
	}
	// After a restart nothing tells a slow clock from an override that is long past. That costs a job one run at most,
	// since the date is believed once the job has had a run under the override.
	bounded := c.seenDoubt.open || site.Doubt.Until != 0
	mayBeSlow := c.seenDoubt.fresh || bounded && a.Known.Run.Declared < site.Declared
	wasFast := site.Doubt.Until != 0 && site.Doubt.Until < site.Doubt.Time && dated.After(seen)
	switch refuted := dated.After(seen) && c.node.TimeIsSeconded(); {
	case mayBeSlow && dated.Before(latest), wasFast:
		return latest.Unix()
	case c.seenDoubt.open && refuted:
		return seen.Unix()
	case refuted, dated.After(seen.Add(clockDoubt)):
		return 0
	}
	return dated.Unix()
}
