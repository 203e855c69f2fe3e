package process

import (
	"math"
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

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
