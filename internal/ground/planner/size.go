package planner

import "lodestar/internal/digest"

// PatchSize is that of the smallest patch in the catalogue from one release to another.
func (p *Planner) PatchSize(base, target digest.Sum) (size int64, known bool) {
	for _, e := range p.byTarget[target.Short()] {
		if e.From == base.Short() && !e.Repair && (!known || e.Patch.Size < size) {
			size, known = e.Patch.Size, true
		}
	}
	return size, known
}
