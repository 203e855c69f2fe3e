package patch

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// The memory for the units of all the patches that a node applies, or makes, at one time.
const (
	ApplyMemory = 136 << 20
	MakeMemory  = 704 << 20
)

// Budget keeps units from being coded together when they would need too much memory. One always may be.
type Budget struct {
	size int64
	// Small units have a share of their own, so that a small patch need not wait for a large one.
	large, small *semaphore.Weighted
}

const smallShare = 16

// NewBudget takes a size in bytes.
func NewBudget(size int64) *Budget {
	return &Budget{size, semaphore.NewWeighted(size), semaphore.NewWeighted(size / smallShare)}
}

// largest is the most that one unit is given. A larger budget runs more of them.
func (b *Budget) largest() int64 { return min(b.size, MakeMemory) }

func (b *Budget) take(ctx context.Context, need int64) (giveBack func(), err error) {
	if b.small.TryAcquire(need) {
		return func() { b.small.Release(need) }, nil
	}
	need = min(need, b.largest())
	return func() { b.large.Release(need) }, b.large.Acquire(ctx, need)
}
