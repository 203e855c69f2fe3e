package process

import (
	"fmt"
	"math"
	"math/rand/v2"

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

// keepToCores binds this thread, and so its children, to as many drawn cores as cpu, rounded up.
func keepToCores(cpu float64) error {
	if cpu == 0 {
		return nil
	}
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
	return unix.SchedSetaffinity(0, &chosen)
}
