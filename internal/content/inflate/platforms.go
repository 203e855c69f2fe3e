package inflate

import (
	"slices"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
)

// OnlyFor returns a container's release with just the builds that machines of some architectures would run. It returns
// m itself if those are all its builds, or none. So it does if the archive is damaged or ambiguous, for its inspection to explain.
func OnlyFor(architectures []string, m *release.Manifest, store release.Store) (*release.Manifest, error) {
	if len(architectures) == 0 {
		return m, nil
	}
	images, err := image.Read(filetree.Release(m, store))
	if err != nil || image.CheckChoice(images) != nil {
		return m, nil //nolint:nilerr // It stays as it is.
	}
	var kept []*image.Image
	for _, architecture := range architectures {
		if build, err := image.Only(images, architecture); err == nil && !slices.Contains(kept, build) {
			kept = append(kept, build)
		}
	}
	// An archive may list one build under several names.
	isLeftOut := func(found *image.Image) bool {
		return !slices.ContainsFunc(kept, func(build *image.Image) bool { return build.Digests[0] == found.Digests[0] })
	}
	if len(kept) == 0 || !slices.ContainsFunc(images, isLeftOut) {
		return m, nil
	}
	layout, err := image.Gather(slices.DeleteFunc(slices.Clone(images), isLeftOut), store)
	if err != nil {
		return nil, err
	}
	edited := newEdit(m)
	edited.replace(".", image.Packaging(images), layout)
	return edited.release(m), nil
}
