package live

import (
	"context"
	"sync/atomic"
	"time"

	"lodestar/internal/config"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/loop"
)

// clock is the lab's own, and a play.Clock. Its callbacks stop when ctx ends.
type clock struct {
	ctx     context.Context
	setting atomic.Pointer[config.Clock]
}

// set makes the scenario begin at a wall time, and returns the nodes' setting.
func (c *clock) set(start time.Time, speed float64) config.Clock {
	setting := config.Clock{Epoch: scenario.Epoch, Start: start.Round(0).UTC(), Speed: speed}
	c.setting.Store(&setting)
	return setting
}

func (c *clock) Now() time.Duration { return c.setting.Load().Now().Sub(scenario.Epoch) }

func (c *clock) At(t time.Duration, f func()) loop.Timer {
	return timer{time.AfterFunc(time.Duration(float64(t-c.Now())/c.setting.Load().Speed), func() {
		if c.ctx.Err() == nil {
			f()
		}
	})}
}

type timer struct{ inner *time.Timer }

func (t timer) Stop() { t.inner.Stop() }
