// Package wait blocks on the wall clock, for code that runs off a node's loop.
package wait

import (
	"context"
	"time"
)

// For sleeps, and reports false if ctx ended first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Until polls until done is true, or returns why ctx ended.
func Until(ctx context.Context, done func() bool) error {
	for !done() {
		if !For(ctx, 50*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}
