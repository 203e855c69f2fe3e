package procs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Signal reaches the process that was read, and never another that has its number since. It is unix.ESRCH if that one has gone.
func (p Process) Signal(signal unix.Signal) error {
	// The handle is taken first. If the number is still this process's afterwards, so is the handle.
	handle, err := unix.PidfdOpen(p.PID, 0)
	if err == nil {
		defer unix.Close(handle)
	}
	switch now, found := Find(p.PID); {
	case !found || now.Start != p.Start || errors.Is(err, unix.ESRCH):
		return unix.ESRCH
	case err != nil: // an old kernel, or a container's filter, has no handles
		return unix.Kill(p.PID, signal)
	}
	return unix.PidfdSendSignal(handle, signal, nil, 0)
}

// SignalGroup signals the process's group, if it is still a member. No other group can have that number meanwhile.
func (p Process) SignalGroup(signal unix.Signal) error {
	if now, found := Find(p.PID); !found || now.Start != p.Start || now.Group != p.Group || p.Group <= 1 {
		return unix.ESRCH
	}
	return unix.Kill(-p.Group, signal)
}

// DescendsFrom reports whether another process is among its ancestors.
func (p Process) DescendsFrom(ancestor int) bool {
	// An ancestor may end during the search, and its children then have another parent.
	const mostTries = 16
	for range mostTries {
		above, found := Find(p.PID)
		if !found || above.Start != p.Start {
			return false
		}
		for found {
			if above.Parent == ancestor || above.Parent == 0 {
				return above.Parent == ancestor
			}
			above, found = Find(above.Parent)
		}
	}
	return false
}
