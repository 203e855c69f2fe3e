package simdepot

import (
	"fmt"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

func (c *Catalog) partAfter(bytes int64) int64 {
	if c.SmallParts {
		return depot.PartAfter(16*bytes) / 16 / message.PieceSize * message.PieceSize
	}
	return depot.PartAfter(bytes)
}

// cut divides a patch where the real ground would.
func (c *Catalog) cut(p *patch, order depot.Order, recipe string) *patch {
	size := p.Size
	for p.Size = 0; p.Size < size; {
		own := fmt.Sprint(recipe, " from ", p.Size)
		part := &patch{target: p.target, whole: p, seed: digest.Of([]byte(own))}
		part.Size, part.Key = min(c.partAfter(p.Size), size-p.Size), order.PartKey(p.Patch, part.seed)
		part = c.name(part, own)
		p.parts, p.Patch = append(p.parts, part), p.With(message.PatchPart{ID: part.ID, Size: part.Size, Key: part.Key}, p.Size+part.Size < size)
	}
	return p
}

// checkParts makes, checks and stores each of a patch's parts after those that it has so far. making is zero if a builder has done that.
func (j *job) checkParts(p *patch, soFar message.Patch, making, checking cost.Task) {
	part := p.parts[len(soFar.Parts)]
	shareOf := func(work cost.Task) cost.Task {
		work.Seconds *= float64(part.Size) / float64(p.Size)
		return work
	}
	next := soFar.With(p.Parts[len(soFar.Parts)], len(soFar.Parts)+1 < len(p.parts))
	j.work(j.making(), shareOf(making), func() {
		j.work(j.making(), shareOf(checking), func() {
			j.keep(part, func() {
				if !next.More {
					j.succeed(p)
					return
				}
				j.order.Begun(next)
				j.checkParts(p, next, making, checking)
			})
		})
	})
}

// unmade names the patch's releases, and no bytes.
func (p *patch) unmade() message.Patch { return message.Patch{Target: p.Target, Bases: p.Bases} }
