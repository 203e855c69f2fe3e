package image

import (
	"encoding/json"
	"slices"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// Architectures lists those on which any of some images runs, in order.
func Architectures(images []*Image) (names []string) {
	for _, found := range images {
		if found.forLinux() && found.Config.Architecture != "" {
			names = append(names, found.Config.Architecture)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Index is what a Registry serves so that each node picks its own of an image's builds. It has only
// a digest and a manifest. The archive's own index may list builds that were not saved, or have none.
func Index(builds []*Image) (*Image, error) {
	index := oci.Index{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: oci.MediaTypeImageIndex}
	for _, architecture := range Architectures(builds) {
		build, err := Only(builds, architecture)
		if err != nil {
			return nil, err
		}
		index.Manifests = append(index.Manifests, oci.Descriptor{
			MediaType: build.MediaType, Digest: build.Digests[0], Size: int64(len(build.Manifest)),
			Platform: &oci.Platform{OS: "linux", Architecture: architecture, Variant: build.Config.Variant},
		})
	}
	data, err := json.Marshal(index)
	return &Image{Digests: []digest.Digest{digest.FromBytes(data)}, Manifest: data, MediaType: index.MediaType}, err
}
