package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestar/internal/platform/procs"
)

// fromOwnListener keeps a check of a fixed port from passing on another program's
// answer. It looks at who listens only when the check begins to pass.
func (in *instance) fromOwnListener(check func(context.Context) error) func(context.Context) error {
	if in.Instance.Spec.Port == 0 || in.Shim == 0 { // without a shim, its processes are not all known
		return check
	}
	passed := false
	return func(ctx context.Context) error {
		err := check(ctx)
		if err == nil && !passed && in.strangerListens() {
			err = fmt.Errorf("another program on the machine listens on its port, %d", in.Port)
		}
		passed = err == nil
		return err
	}
}

// strangerListens is false where that cannot be told, as when a process hides its files from the agent.
func (in *instance) strangerListens() bool {
	listeners := procs.LoopbackListeners(in.Port)
	mayListen := func(p procs.Process) bool {
		sockets, err := p.Sockets()
		return errors.Is(err, procs.ErrHidden) || slices.ContainsFunc(sockets, func(inode uint64) bool { return slices.Contains(listeners, inode) })
	}
	return len(listeners) > 0 && !slices.ContainsFunc(procs.List().Trees(func(p procs.Process) bool { return p.Parent == in.Shim }), mayListen)
}
