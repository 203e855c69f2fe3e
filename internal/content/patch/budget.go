package patch

import (
	"context"

	"golang.org/x/sync/semaphore"

	"lodestar/internal/platform/urgency"
)

// The memory for the units of all the routine patches that a node applies, or makes, at one time.
const (
	ApplyMemory = 136 << 20
	MakeMemory  = 704 << 20
)

// Budget keeps units from being coded together when they would need too much memory. One always may be.
//
// A patch is urgent if its context's urgency.Job is. Paused units keep their memory, so urgent
// ones have a share of their own, as large as one unit may be, and also take what routine ones leave free.
type Budget struct {
	size int64
	// Small units have a share of their own too, so that a small patch need not wait for a large one.
	routine, small, urgent *semaphore.Weighted
}

const smallShare = 16

// NewBudget takes a size in bytes. Urgent work may use min(size, MakeMemory) more.
func NewBudget(size int64) *Budget {
	b := &Budget{size: size, routine: semaphore.NewWeighted(size), small: semaphore.NewWeighted(size / smallShare)}
	b.urgent = semaphore.NewWeighted(b.largest())
	return b
}

// largest is the most that one unit is given. A larger budget runs more of them.
func (b *Budget) largest() int64 { return min(b.size, MakeMemory) }

func (b *Budget) take(ctx context.Context, need int64) (giveBack func(), err error) {
	job := urgency.Of(ctx)
	job.Yield(ctx)
	need = min(need, b.largest())
	share, err := b.await(ctx, job, need)
	if err != nil {
		return nil, err
	}
	end := job.Work()
	return func() { share.Release(need); end() }, nil
}

// takeSpare is take for a unit that is too large for that, if a large budget has the room at once. It leaves half to the others.
func (b *Budget) takeSpare(ctx context.Context, need int64) (giveBack func(), ok bool) {
	const most = 4 << 30
	if need > min(b.size/2, most) || !b.routine.TryAcquire(need) {
		return nil, false
	}
	end := urgency.Of(ctx).Work()
	return func() { b.routine.Release(need); end() }, true
}

// await returns the share from which it has taken need.
func (b *Budget) await(ctx context.Context, job *urgency.Job, need int64) (*semaphore.Weighted, error) {
	if b.small.TryAcquire(need) {
		return b.small, nil
	}
	if !job.Urgent() {
		queued, stop := job.UntilHurried(ctx)
		defer stop()
		if b.routine.Acquire(queued, need) == nil {
			return b.routine, nil
		}
	} else if b.routine.TryAcquire(need) {
		return b.routine, nil
	}
	return b.urgent, b.urgent.Acquire(ctx, need)
}
