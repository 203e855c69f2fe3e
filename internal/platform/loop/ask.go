package loop

import (
	"context"
	"errors"
	"fmt"
)

// ErrUnanswered is returned by Ask. The operation may still take effect.
var ErrUnanswered = errors.New("no answer from the node")

// Ask starts an operation on the loop from another goroutine, and waits for its
// one answer or for ctx to end.
func Ask[T any](ctx context.Context, l Loop, start func(done func(T, error))) (T, error) {
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, 1)
	l.Post(func() { start(func(value T, err error) { answers <- answer{value, err} }) })
	select {
	case a := <-answers:
		return a.value, a.err
	case <-ctx.Done():
		var none T
		return none, fmt.Errorf("%w: %w", ErrUnanswered, ctx.Err())
	}
}
