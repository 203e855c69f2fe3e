package live

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/loop"
)

// clock is the lab's own, and a play.Clock. Its callbacks stop when ctx ends.
type clock struct {
	ctx     context.Context
	setting atomic.Pointer[config.Clock]
	// offset, in a shared run, turns this host's wall time into the first host's.
	offset func() time.Duration
	// latest keeps a correction from turning the record's time back.
	latest atomic.Int64
}

// set makes the scenario begin at a wall time of the first host, and returns the
// nodes' setting. Their clocks then drift, as real ones do.
func (c *clock) set(start time.Time, speed float64) config.Clock {
	setting := config.Clock{Epoch: scenario.Epoch, Start: start.Round(0).UTC(), Speed: speed}
	c.setting.Store(new(setting))
	c.latest.Store(math.MinInt64)
	setting.Start = setting.Start.Add(-c.correction())
	return setting
}

func (c *clock) correction() time.Duration {
	if c.offset == nil {
		return 0
	}
	return c.offset()
}

func (c *clock) Now() time.Duration {
	setting := c.setting.Load()
	now := setting.Now().Sub(scenario.Epoch) + time.Duration(float64(c.correction())*setting.Speed)
	for {
		latest := c.latest.Load()
		if int64(now) <= latest {
			return time.Duration(latest)
		} else if c.latest.CompareAndSwap(latest, int64(now)) {
			return now
		}
	}
}

func (c *clock) time() time.Time { return scenario.Epoch.Add(c.Now()) }

func (c *clock) At(t time.Duration, f func()) loop.Timer {
	return timer{time.AfterFunc(time.Duration(float64(t-c.Now())/c.setting.Load().Speed), func() {
		if c.ctx.Err() == nil {
			f()
		}
	})}
}

type timer struct{ inner *time.Timer }

func (t timer) Stop() { t.inner.Stop() }
