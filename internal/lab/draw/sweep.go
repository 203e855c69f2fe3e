package draw

import (
	"context"
	"sync"

	"lodestar/internal/lab/sim"
)

// Play draws and plays one seed. options gives only the logging and the costs.
func Play(ctx context.Context, seed uint64, options sim.Options) (*Case, *sim.Outcome, error) {
	drawn, err := New(seed)
	if err != nil {
		return nil, nil, err
	}
	outcome, err := drawn.Play(ctx, options)
	return drawn, outcome, err
}

// Play plays the case. options gives only the logging and the costs.
func (c *Case) Play(ctx context.Context, options sim.Options) (*sim.Outcome, error) {
	options.Script = c.Script
	return sim.Run(ctx, c.Scenario, options)
}

// Verdict is how one seed went.
type Verdict struct {
	Seed          uint64
	Faults, Pairs int
	Hashes        sim.Hashes
	Err           error // a broken promise or a panic
}

// Sweep plays count seeds from first on, so many at once. It calls report, one
// call at a time, as each finishes.
func Sweep(ctx context.Context, first uint64, count, parallel int, options sim.Options, report func(Verdict)) error {
	seeds := make(chan uint64)
	var workers sync.WaitGroup
	var reporting sync.Mutex
	for range parallel {
		workers.Go(func() {
			for seed := range seeds {
				verdict := judge(ctx, seed, options)
				if ctx.Err() == nil {
					reporting.Lock()
					report(verdict)
					reporting.Unlock()
				}
			}
		})
	}
	for i := 0; i < count && ctx.Err() == nil; i++ {
		seeds <- first + uint64(i)
	}
	close(seeds)
	workers.Wait()
	return ctx.Err()
}

func judge(ctx context.Context, seed uint64, options sim.Options) Verdict {
	_, outcome, err := Play(ctx, seed, options)
	if err != nil {
		return Verdict{Seed: seed, Err: err}
	}
	return Verdict{Seed: seed, Faults: len(outcome.Faults), Pairs: len(outcome.Pairs), Hashes: outcome.Hashes, Err: outcome.Err()}
}
