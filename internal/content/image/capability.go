package image

import (
	"archive/tar"
	"hash/maphash"
	"io"
	"maps"
	"path"
	"slices"

	"lodestar/internal/content/release"
)

// layerCapabilities is what one layer does to FileCapabilities.
type layerCapabilities struct {
	asked map[string][]int
	// replaced has the hashes of its entries' names, which take less room.
	replaced []uint64
}

var nameSeed = maphash.MakeSeed()

func (l *layerCapabilities) note(header *tar.Header, _ io.Reader) error {
	const mostPrograms = 100
	name, numbers := path.Join("/", header.Name), release.CapabilitiesIn(header)
	delete(l.asked, name)
	if len(l.replaced) < MaxEntries {
		l.replaced = append(l.replaced, maphash.String(nameSeed, name))
	}
	if len(numbers) == 0 || len(l.asked) >= mostPrograms {
		return nil
	}
	if l.asked == nil {
		l.asked = map[string][]int{}
	}
	l.asked[name] = numbers
	return nil
}

func mergeCapabilities(layers []layerCapabilities) map[string][]int {
	merged := map[string][]int{}
	for _, layer := range layers {
		maps.DeleteFunc(merged, func(name string, _ []int) bool {
			return slices.Contains(layer.replaced, maphash.String(nameSeed, name))
		})
		maps.Copy(merged, layer.asked)
	}
	return merged
}
