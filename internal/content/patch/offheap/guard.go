package offheap

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"lodestar/internal/platform/cores"
)

// failure is the panic for memory or disk space that cannot be had.
type failure struct{ error }

var errFault = errors.New("a temporary file could not be read or written")

// Guard runs work that allocates here or touches what Spill returned, and turns a failure of either into an error.
//
// It does the same with any other panic. The work reads anyone's files, and a mistake in it would
// otherwise end each replica in turn, as each took up the same build. After an error, whole chunks are sent.
func Guard(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		case interface{ Addr() uintptr }:
			err = errFault
		case error:
			err = fmt.Errorf("a bug in a coder: %w\n%s", cause, debug.Stack())
		default:
			err = fmt.Errorf("a bug in a coder: %v\n%s", cause, debug.Stack())
		}
	}()
	return work()
}

// Guarding is Guard for work that has a result.
func Guarding[T any](work func() (T, error)) (result T, err error) {
	err = Guard(func() (err error) {
		result, err = work()
		return err
	})
	return result, err
}

// Each calls work for 0 to n-1, on all cores. It passes a failure on to the caller's Guard.
func Each(n int, work func(i int)) {
	if n == 1 {
		work(0)
		return
	}
	var wg sync.WaitGroup
	var next atomic.Int64
	errs := make([]error, min(n, cores.Count()))
	for k := range errs {
		wg.Go(func() {
			errs[k] = Guard(func() error {
				for i := next.Add(1); i <= int64(n); i = next.Add(1) {
					work(int(i - 1))
				}
				return nil
			})
		})
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		panic(failure{err})
	}
}

// Together is Each for jobs of different kinds.
func Together(jobs ...func()) { Each(len(jobs), func(i int) { jobs[i]() }) }

// Guarded is work that runs under Guard, for a goroutine of its own.
func Guarded(work func() error) func() error { return func() error { return Guard(work) } }
