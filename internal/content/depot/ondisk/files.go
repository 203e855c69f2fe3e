package ondisk

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// Files gives a release that is here, to be read in place. It may be called off the loop.
func (g *Ground) Files(id digest.Sum) (*release.Manifest, release.Source, error) {
	g.keepAWhile(id)
	manifest, err := g.store.Manifest(id)
	return manifest, g.store, err
}
