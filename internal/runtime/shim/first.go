package shim

import (
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"
)

// MakeFirst has a shim, whose Request must have IsFirst, start as the first process of a PID namespace. The kernel then
// kills all the others when it dies. It is for a Container with a Timeout: tethers cannot end that, since the first
// process of the container's own namespace ignores their signal. It takes root, and the container sees no difference.
func MakeFirst(cmd *exec.Cmd) {
	cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWPID | unix.CLONE_NEWNS
}

// showOwnProcesses has /proc go by the numbers of the shim's namespace.
func showOwnProcesses() error {
	err := unix.Mount("", "/proc", "", unix.MS_REC|unix.MS_SLAVE, "")
	if err == nil {
		err = unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
	}
	if err != nil {
		return fmt.Errorf("mounting /proc: %w", err)
	}
	return nil
}

// NeedsTethers reports whether nothing else would end the command in time, if the shim were killed.
func (r Request) NeedsTethers() bool { return r.Timeout != 0 && !r.IsFirst }
