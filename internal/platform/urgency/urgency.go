// Package urgency lets a process's urgent work have its processors, by pausing routine work
// at the points where that calls Yield. Go schedules all goroutines alike, so one urgent job
// among six others would otherwise get a seventh of the machine.
package urgency

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// longestPause bounds one Yield, so that routine work which holds something that urgent work
// needs, or that another machine waits for, still ends.
const longestPause = 2 * time.Second

// Gate is shared by the jobs that compete for a machine. The zero value is ready.
type Gate struct {
	mu sync.Mutex
	// busy counts the urgent jobs that have work to do.
	busy int
	// opens is nil unless busy is positive, and is closed when it no longer is.
	opens atomic.Pointer[chan struct{}]
}

// Job is one piece of work, on any number of goroutines. A nil Job neither pauses nor is paused.
type Job struct {
	gate *Gate
	// hurried ends when the job becomes urgent.
	hurried context.Context
	hurry   context.CancelFunc
	// working counts the calls of Work that have not ended, under the gate's lock.
	working int
}

type key struct{}

// Begin starts a job, which the returned context carries. It must be ended.
func (g *Gate) Begin(ctx context.Context, urgent bool) (context.Context, *Job) {
	j := &Job{gate: g, working: 1}
	j.hurried, j.hurry = context.WithCancel(context.Background())
	if urgent {
		j.Hurry()
	}
	return context.WithValue(ctx, key{}, j), j
}

// Of returns the job that a context carries, or nil.
func Of(ctx context.Context) *Job {
	j, _ := ctx.Value(key{}).(*Job)
	return j
}

// End ends the work that Begin began.
func (j *Job) End() { j.add(-1) }

// Hurry makes the job urgent from now on.
func (j *Job) Hurry() { j.change(j.hurry) }

// Urgent reports whether the job is.
func (j *Job) Urgent() bool { return j != nil && j.hurried.Err() != nil }

// UntilHurried returns a context that also ends once the job is urgent, for a wait in a routine queue.
func (j *Job) UntilHurried(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if j == nil {
		return ctx, cancel
	}
	stop := context.AfterFunc(j.hurried, cancel)
	return ctx, func() { stop(); cancel() }
}

// Idle runs a wait for something other than the processors, such as a link. Others
// run meanwhile, unless a call of Work has yet to end.
func (j *Job) Idle(wait func()) {
	j.add(-1)
	defer j.add(1)
	wait()
}

// Work marks work that may go on while the job is Idle.
func (j *Job) Work() (end func()) {
	j.add(1)
	return j.End
}

func (j *Job) add(n int) {
	if j != nil {
		j.change(func() { j.working += n })
	}
}

func (j *Job) weight() int {
	if j.Urgent() && j.working > 0 {
		return 1
	}
	return 0
}

func (j *Job) change(edit func()) {
	g := j.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.busy -= j.weight()
	edit()
	g.busy += j.weight()
	switch opens := g.opens.Load(); {
	case g.busy > 0 && opens == nil:
		closed := make(chan struct{})
		g.opens.Store(&closed)
	case g.busy == 0 && opens != nil:
		close(*g.opens.Swap(nil))
	}
}

// Yield waits while an urgent job has work, unless this is one. It is cheap enough for an
// inner loop. ctx only ends the wait.
func (j *Job) Yield(ctx context.Context) {
	if j != nil && j.gate.opens.Load() != nil {
		j.pause(ctx)
	}
}

func (j *Job) pause(ctx context.Context) {
	opens := j.gate.opens.Load()
	if opens == nil || j.Urgent() {
		return
	}
	longest := time.NewTimer(longestPause)
	defer longest.Stop()
	select {
	case <-*opens:
	case <-j.hurried.Done():
	case <-ctx.Done():
	case <-longest.C:
	}
}

// Yield is Job.Yield for the context's job, and then returns why the context has ended, if it has.
func Yield(ctx context.Context) error {
	Of(ctx).Yield(ctx)
	return context.Cause(ctx)
}
