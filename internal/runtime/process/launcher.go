package process

import (
	"context"
	"errors"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/shim"
)

// Launcher starts the processes that a Runtime looks after. It is called off the loop.
type Launcher interface {
	// Plan says how a launch would start. An error is held against the release, unless it is Unfit or Exhausted.
	Plan(launch Launch) (Plan, error)
	// Check runs the health command of a launch that has started, until ctx ends.
	Check(ctx context.Context, launch Launch) error
	// Clean frees what an instance held, once its process is gone. The instance
	// may never have started.
	Clean(id string) error
}

// Plan is how one launch starts.
type Plan struct {
	// UID and GID are given the app's data. With -1, it is left as it is.
	UID, GID int
	// Request is for the launch's shim. The runtime adds the log, the grace period and the limit on memory.
	shim.Request
	// Start readies what the command needs, and starts its shim.
	Start func(shim *exec.Cmd) error
}

type unfit struct{ error }

func (u unfit) Unwrap() error { return u.error }

// Unfit marks an error as the machine's fault, so that another machine is tried.
func Unfit(err error) error { return unfit{err} }

func isMachinesFault(err error) bool { return errors.As(err, new(unfit)) || Exhausted(err) }

// Exhausted reports whether the machine ran out of something, or its disk failed.
func Exhausted(err error) bool {
	causes := []error{unix.EAGAIN, unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.EROFS}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
