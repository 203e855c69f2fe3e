package patch

import (
	"fmt"
	"os"

	"lodestar/internal/patch/tune"
)

func debugPlan(size int, units []*unit) {
	if tune.Int("DEBUG", 0) == 0 {
		return
	}
	fmt.Fprintln(os.Stderr, "plan", size, "units", len(units))
	for i, u := range units {
		for _, f := range u.runs {
			if r := f.run(); tune.Int("DEBUG", 0) > 1 {
				from := ""
				if r.from != nil {
					from = r.from.fullName()
				}
				fmt.Fprintln(os.Stderr, "RUN", i, f.owner.fullName(), r.own.size(), from, r.growth)
			}
		}
	}
}
