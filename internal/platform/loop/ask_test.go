package loop_test

import (
	"context"
	"errors"
	"io"
	"testing"

	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/loop/looptest"
)

func TestAskEndsWithItsAnswerOrItsContext(t *testing.T) {
	l := looptest.New(t, 1)
	go l.Run(t.Context())
	if value, err := loop.Ask(t.Context(), l, func(done func(int, error)) { done(7, io.EOF) }); value != 7 || !errors.Is(err, io.EOF) {
		t.Errorf("answered: %d, %v", value, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := loop.Ask(ctx, l, func(func(int, error)) { cancel() }); !errors.Is(err, loop.ErrUnanswered) || !errors.Is(err, context.Canceled) {
		t.Errorf("unanswered: %v", err)
	}
}
