package planner

import (
	"maps"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

// gaps remembers how far apart releases are, so that the depot is asked once for all clusters.
type gaps struct {
	depot depot.Ground
	// answered is called with the target of each answer.
	answered func(target digest.Short)
	known    map[ends]*gap
}

type ends struct{ base, target digest.Sum }

// gap has the changed chunks for its Guess, which bounds the patch, until it is guessed.
type gap struct {
	depot.Work
	asking, guessed bool
}

// compare reports whether the gaps from some bases are known. If not, it finds them out.
func (g *gaps) compare(target digest.Sum, bases []digest.Sum) bool {
	var asked []digest.Sum
	for _, base := range bases {
		if g.known[ends{base, target}] == nil {
			g.known[ends{base, target}], asked = &gap{asking: true}, append(asked, base)
		}
	}
	if len(asked) > 0 {
		g.depot.Compare(target, asked, func(added []int64) {
			for i, base := range asked {
				g.known[ends{base, target}] = &gap{Work: depot.Work{Changed: added[i], Guess: added[i]}}
			}
			g.answered(target.Short())
		})
	}
	return !slices.ContainsFunc(bases, func(base digest.Sum) bool { return g.known[ends{base, target}].asking })
}

// guess is the same for the size of one patch, after compare. That reads all that changed.
func (g *gaps) guess(base, target digest.Sum) bool {
	one := g.known[ends{base, target}]
	if !one.guessed {
		one.asking, one.guessed = true, true
		g.depot.Measure(target, []digest.Sum{base}, func(measured depot.Measured, err error) {
			one.asking = false
			if err == nil {
				one.Guess = measured.Guesses[0]
			}
			g.answered(target.Short())
		})
	}
	return !one.asking
}

func (g *gaps) between(base, target digest.Sum) depot.Work { return g.known[ends{base, target}].Work }

// forget drops the answers. Each pair remembers what it chose by them.
func (g *gaps) forget() {
	maps.DeleteFunc(g.known, func(_ ends, one *gap) bool { return !one.asking })
}
