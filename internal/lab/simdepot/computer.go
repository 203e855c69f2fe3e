package simdepot

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/platform/loop"
)

// computer shares its cores among tasks. If they need more memory than it has, their units take turns
// with it. Urgent ones pause the rest, and have memory of their own, as with patch.Budget.
type computer struct {
	depot.Computer
	now   func() time.Duration
	after func(time.Duration, func()) loop.Timer
	// slowness is how many times as long everything takes, or zero for once.
	slowness float64

	tasks []*task // in order of arrival
	at    time.Duration
	timer loop.Timer
}

type task struct {
	cost.Task
	// rate is how many cores it has.
	rate   float64
	urgent bool
	done   func()
}

// run calls done once some work has been done, unless it is stopped first.
func (c *computer) run(work cost.Task, urgent bool, done func()) *task {
	work.Seconds, work.Width, work.Memory = work.Seconds+startup.Seconds(), max(work.Width, 1), min(work.Memory, c.Memory)
	t := &task{Task: work, urgent: urgent, done: done}
	c.change(func() { c.tasks = append(c.tasks, t) })
	return t
}

func (c *computer) stop(t *task) {
	c.change(func() { c.tasks = slices.DeleteFunc(c.tasks, func(other *task) bool { return other == t }) })
}

// change brings the tasks up to now, lets edit alter them, and shares the computer out again.
func (c *computer) change(edit func()) {
	const negligible = 1e-6
	now := c.now()
	for _, t := range c.tasks {
		t.Seconds -= t.rate * (now - c.at).Seconds()
	}
	c.at = now
	edit()
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		if t.Seconds < negligible {
			c.after(0, t.done)
		}
		return t.Seconds < negligible
	})
	if c.timer != nil {
		c.timer.Stop()
	}
	if next := c.share(); !math.IsInf(next, 1) {
		c.timer = c.after(time.Duration(math.Ceil(next*float64(time.Second))), func() { c.change(func() {}) })
	}
}

// share returns the seconds until the next task ends.
func (c *computer) share() (next float64) {
	urgent := slices.ContainsFunc(c.tasks, func(t *task) bool { return t.urgent })
	var running []*task
	var wanted int64
	for _, t := range c.tasks {
		t.rate = 0
		if t.urgent == urgent {
			running = append(running, t)
			if !c.isSmall(t) {
				wanted += t.Memory
			}
		}
	}
	width := func(t *task) float64 {
		if wanted <= c.Memory || c.isSmall(t) {
			return t.Width
		}
		return t.Width * float64(c.Memory) / float64(wanted)
	}
	slices.SortStableFunc(running, func(a, b *task) int { return cmp.Compare(width(a), width(b)) })
	cores, next := float64(c.Cores), math.Inf(1)
	for i, t := range running {
		taken := min(width(t), cores/float64(len(running)-i))
		cores, t.rate = cores-taken, taken/cmp.Or(c.slowness, 1)
		next = min(next, t.Seconds/t.rate)
	}
	return next
}

// isSmall reports whether a task fits the share that patch.Budget keeps for small ones.
func (c *computer) isSmall(t *task) bool { return t.Memory <= c.Memory/16 }
