package process

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"
)

// mostCores is how many a unix.CPUSet holds.
const mostCores = 1024

// coresFor picks as many cores as an instance's cpu, rounded up: those that the live
// instances ask the least of. An adopted instance keeps its own. It runs on the loop.
func (r *Runtime) coresFor(in *instance) (chosen unix.CPUSet) {
	cpu := in.Instance.Spec.Resources.CPU
	if cpu == 0 {
		return chosen
	}
	if in.adopted {
		_ = unix.SchedGetaffinity(in.Shim, &chosen) // one that has gone takes none
		return chosen
	}
	var allowed unix.CPUSet
	r.Warn("cannot list the machine's cores", unix.SchedGetaffinity(0, &allowed))
	// Ties are drawn, since several agents may share a computer.
	cores := slices.DeleteFunc(rand.Perm(mostCores), func(core int) bool { return !allowed.IsSet(core) })
	asked := map[int]float64{}
	for _, other := range r.live {
		for _, core := range cores {
			if other.cores.IsSet(core) {
				asked[core] += other.Instance.Spec.Resources.CPU / float64(other.cores.Count())
			}
		}
	}
	slices.SortStableFunc(cores, func(a, b int) int { return cmp.Compare(asked[a], asked[b]) })
	for _, core := range cores[:min(len(cores), int(math.Ceil(cpu)))] {
		chosen.Set(core)
	}
	return chosen
}

// keepToCores binds this thread, and so its children, to the launch's cores, if it has any.
func (l Launch) keepToCores() error {
	if l.cores.Count() == 0 {
		return nil
	}
	return unix.SchedSetaffinity(0, &l.cores)
}
