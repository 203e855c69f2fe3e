package process

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"

	"lodestar/internal/units"
)

// limitMemory wraps a command so that its allocations fail past a size. Go
// cannot set a limit between fork and exec, so a shell does.
func limitMemory(memory units.Size, program string, argv []string) (string, []string) {
	if memory == 0 {
		return program, argv
	}
	return "/bin/sh", append([]string{"sh", "-c", fmt.Sprintf(`ulimit -d %d && exec "$0" "$@"`, memory>>10), program}, argv[1:]...)
}

// startOnCores starts a command on as many drawn cores as cpu, rounded up. The
// child inherits them from the thread that forks it.
func startOnCores(cpu float64, cmd *exec.Cmd) error {
	if cpu == 0 {
		return cmd.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	const mostCores = 1024
	for _, core := range rand.Perm(mostCores) {
		if allowed.IsSet(core) && chosen.Count() < int(math.Ceil(cpu)) {
			chosen.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &chosen); err != nil {
		return err
	}
	return errors.Join(cmd.Start(), unix.SchedSetaffinity(0, &allowed))
}
