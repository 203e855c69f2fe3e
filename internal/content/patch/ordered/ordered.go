// Package ordered runs jobs at the same time and takes their results in turn. Each runs under offheap.Guard.
package ordered

import "lodestar/internal/content/patch/offheap"

// Queue is used by one goroutine, on which it also calls take.
type Queue[T any] struct {
	width   int
	take    func(T) error
	pending []chan result[T]
	err     error
}

type result[T any] struct {
	value T
	err   error
}

// New returns a queue that holds at most width unfinished or untaken jobs.
func New[T any](width int, take func(T) error) *Queue[T] {
	return &Queue[T]{width: width, take: take}
}

// Go starts a job once there is room. It returns the first error so far, but
// starts the job even so, since that may have something to release.
func (q *Queue[T]) Go(job func() (T, error)) error {
	if len(q.pending) >= q.width {
		q.takeFirst()
	}
	done := make(chan result[T], 1)
	q.pending = append(q.pending, done)
	go func() {
		var r result[T]
		r.err = offheap.Guard(func() (err error) {
			r.value, err = job()
			return err
		})
		done <- r
	}()
	return q.err
}

// Wait ends all jobs and returns the first error.
func (q *Queue[T]) Wait() error {
	for len(q.pending) > 0 {
		q.takeFirst()
	}
	return q.err
}

func (q *Queue[T]) takeFirst() {
	r := <-q.pending[0]
	q.pending = q.pending[1:]
	if q.err == nil {
		q.err = r.err
	}
	if q.err == nil {
		q.err = q.take(r.value)
	}
}
