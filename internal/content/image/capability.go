package image

import (
	"archive/tar"
	"encoding/binary"
	"hash/maphash"
	"io"
	"maps"
	"path"
	"slices"
)

// layerCapabilities is what one layer does to FileCapabilities.
type layerCapabilities struct {
	asked map[string][]int
	// replaced has the hashes of its entries' names, which take less room.
	replaced []uint64
}

var nameSeed = maphash.MakeSeed()

func (l *layerCapabilities) note(header *tar.Header, _ io.Reader) error {
	// After a word of flags come the permitted and inheritable sets' low halves, then their high halves.
	const permittedLow, permittedHigh, size, mostPrograms = 4, 12, 20, 100
	name, attribute := path.Join("/", header.Name), []byte(header.PAXRecords["SCHILY.xattr.security.capability"])
	delete(l.asked, name)
	if len(l.replaced) < MaxEntries {
		l.replaced = append(l.replaced, maphash.String(nameSeed, name))
	}
	if len(attribute) < size || len(l.asked) >= mostPrograms {
		return nil
	}
	if l.asked == nil {
		l.asked = map[string][]int{}
	}
	permitted := uint64(binary.LittleEndian.Uint32(attribute[permittedLow:])) | uint64(binary.LittleEndian.Uint32(attribute[permittedHigh:]))<<32
	for number := range 64 {
		if permitted&(1<<number) != 0 {
			l.asked[name] = append(l.asked[name], number)
		}
	}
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
