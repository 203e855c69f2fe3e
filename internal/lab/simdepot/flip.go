package simdepot

import (
	"math"
	"math/rand/v2"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

// Part is a kind of thing that a depot stores.
type Part string

// The parts.
const (
	Chunk    Part = "chunk"
	Manifest Part = "manifest"
	Patch    Part = "patch"
	File     Part = "laid-out file"
)

// manifestChunk stands for a release's manifest among its damaged chunks.
const manifestChunk = math.MaxUint32

// Flip damages one drawn part, if there is any. Nobody knows until it is used or scrubbed.
// It names the app of a release that it damages.
func (d *Depot) Flip(part Part, random *rand.Rand) (app string, flipped bool) {
	s := map[Part]*store{Chunk: d.releases, Manifest: d.releases, Patch: d.patches, File: d.installed}[part]
	if len(s.order) == 0 {
		return "", false
	}
	id, chunk := s.order[random.IntN(len(s.order))], uint32(0)
	switch {
	case part == File && d.checked[id] > 0:
		return "", false
	case part == Manifest:
		chunk = manifestChunk
	case part == Chunk:
		chunk = uint32(random.IntN(d.release(id).chunks()))
	}
	s.damage(id, chunk)
	d.scrubLater()
	if s == d.releases {
		app = d.release(id).app
	}
	return app, true
}

// Read checks a whole release, as a reader of all its chunks does.
func (d *Depot) Read(id digest.Sum) error {
	if !d.releases.check(id) {
		return depot.ErrAbsent
	}
	return nil
}
