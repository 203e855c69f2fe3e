package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lodestar/internal/platform/wait"
)

const (
	// hedgeAfter is how long one replica may stay silent before the next is
	// asked too. Every request is safe to repeat.
	hedgeAfter = 700 * time.Millisecond
	// retryAfter spaces the attempts on one replica.
	retryAfter = 100 * time.Millisecond
	// trickleFor is how long a pause in an answer may be put down to a slow line.
	trickleFor = 3 * time.Second
)

// backoff spaces the attempts on one replica. It counts the times that the replica has said that it is overloaded.
type backoff int

// mostDoublings keeps several attempts within a command's patience.
const mostDoublings = 2

// after is the pause that follows an error. It is drawn, so that those who were turned away together come back apart.
func (b *backoff) after(err error) time.Duration {
	pause := askedPause(err) << min(*b, mostDoublings)
	if pause == 0 {
		return retryAfter
	}
	*b++
	return pause + rand.N(pause)
}

// askedPause is an error's RetryAfter, within reason.
func askedPause(err error) time.Duration {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return min(refusal.RetryAfter, defaultPatience)
	}
	return 0
}

// strayError is the answer of something other than the ground. Asking there
// again is no use, but another address may be right.
type strayError struct{ error }

func (s strayError) Unwrap() error { return s.error }

// hedge tries the replicas until one gives an answer other than Unavailable.
// Each has at most one attempt under way, and a silent one delays no other.
func hedge[T any](ctx context.Context, c *Client, attempt func(context.Context, route) (T, error)) (T, error) {
	return hedgeFrom(ctx, c, int(c.preferred.Load()), attempt)
}

func hedgeFrom[T any](outer context.Context, c *Client, first int, attempt func(context.Context, route) (T, error)) (none T, _ error) {
	type outcome struct {
		route int
		value T
		err   error
	}
	// An answer that is still arriving is neither asked for elsewhere nor given up.
	var heard atomic.Pointer[time.Time]
	ctx, cancel := context.WithCancel(onBytes(outer, func() { heard.Store(new(time.Now())) }))
	defer cancel()
	arriving := func() bool { last := heard.Load(); return last != nil && time.Since(*last) < trickleFor }
	outcomes := make(chan outcome, len(c.routes))
	start := func(route int, delay time.Duration) {
		go func() {
			if wait.For(ctx, delay) {
				value, err := attempt(ctx, c.routes[route])
				outcomes <- outcome{route, value, err}
			}
		}()
	}
	asked, strays := 0, 0
	widen := func() {
		if asked < len(c.routes) {
			start((first+asked)%len(c.routes), 0)
			asked++
		}
	}
	widen()
	silence, patience := time.NewTicker(c.silence), time.NewTimer(c.patience)
	defer silence.Stop()
	defer patience.Stop()
	whys, pauses := make([]string, len(c.routes)), make([]backoff, len(c.routes))
	for late := false; ; {
		select {
		case o := <-outcomes:
			_, stray := errors.AsType[strayError](o.err)
			if stray {
				strays++
			}
			if !stray && KindOf(o.err) != Unavailable || strays == len(c.routes) {
				c.preferred.Store(int32(o.route))
				return o.value, o.err
			}
			whys[o.route] = o.err.Error()
			heard.Store(nil)
			widen()
			if !stray && !late {
				start(o.route, pauses[o.route].after(o.err))
			}
		case <-silence.C:
			if !arriving() {
				widen()
			}
		case <-patience.C:
			late = true
			if !arriving() {
				why := strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(whys, func(why string) bool { return why == "" })))), "; ")
				return none, Errorf(Unavailable, "the ground did not answer within %s: %s", c.patience, cmp.Or(why, "no replica answered"))
			}
			patience.Reset(hedgeAfter)
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
}

type bytesKey struct{}

// onBytes has heard called whenever more of a successful answer has come.
func onBytes(ctx context.Context, heard func()) context.Context {
	return context.WithValue(ctx, bytesKey{}, heard)
}

type tapped struct {
	io.ReadCloser
	heard func()
}

func (t tapped) Read(p []byte) (int, error) {
	n, err := t.ReadCloser.Read(p)
	if n > 0 {
		t.heard()
	}
	return n, err
}

// askAbout has a replica describe itself. A balancer may hand the question to another, which has frozen.
// So it is put again while the first has no answer, and only that one's failure counts.
func (c *Client) askAbout(ctx context.Context, by route) (Replica, error) {
	type outcome struct {
		replica Replica
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, 1)
	ask := func(first bool) {
		if replica, err := exchange[Replica](ctx, c, by, http.MethodGet, "/v1/replica", nil); err == nil || first {
			select {
			case outcomes <- outcome{replica, err}:
			default:
			}
		}
	}
	go ask(true)
	for asked := 1; ; asked++ {
		// In step with the other replicas' questions, each might fall on the same turn of the balancer.
		select {
		case o := <-outcomes:
			return o.replica, o.err
		case <-time.After(againAfter + rand.N(againAfter)):
			if by.replica != "" && asked < mostAsked {
				go ask(false)
			}
		}
	}
}

const againAfter, mostAsked = 100 * time.Millisecond, 12
