package image

import (
	"archive/tar"
	"bytes"
	"hash/maphash"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/release"
)

// oddities are what one layer does to FileCapabilities and Pointers.
type oddities struct {
	capabilities map[string][]int
	pointers     map[string]string
	// replaced has the hashes of its entries' names, which take less room.
	replaced []uint64
}

var nameSeed = maphash.MakeSeed()

// note returns what is left to read of the entry, which is all of it.
func (o *oddities) note(header *tar.Header, content io.Reader) (io.Reader, error) {
	const most = 100
	name := path.Join("/", header.Name)
	if o.capabilities == nil {
		o.capabilities, o.pointers = map[string][]int{}, map[string]string{}
	}
	gone := name
	if deleted, isWhiteout := strings.CutPrefix(path.Base(name), ".wh."); isWhiteout {
		gone = path.Join(path.Dir(name), deleted)
	}
	delete(o.capabilities, gone)
	delete(o.pointers, gone)
	if len(o.replaced) < MaxEntries && header.Typeflag != tar.TypeDir {
		o.replaced = append(o.replaced, maphash.String(nameSeed, gone))
	}
	if numbers := release.CapabilitiesIn(header); len(numbers) > 0 && len(o.capabilities) < most {
		o.capabilities[name] = numbers
	}
	if header.Typeflag != tar.TypeReg || !release.MayBePointer(header.Size) {
		return content, nil
	}
	text, err := io.ReadAll(content)
	if problem := release.PointerIn(text); problem != "" && len(o.pointers) < most {
		o.pointers[name] = problem
	}
	return bytes.NewReader(text), err
}

// replaces reports whether the layer has another file, or none, at a path or at a directory above it.
func (o *oddities) replaces(name string) bool {
	for ; name != "/"; name = path.Dir(name) {
		if slices.Contains(o.replaced, maphash.String(nameSeed, name)) {
			return true
		}
	}
	return false
}

// merged is what the topmost layers leave of one kind.
func merged[T any](layers []oddities, kind func(oddities) map[string]T) map[string]T {
	all := map[string]T{}
	for _, layer := range layers {
		maps.DeleteFunc(all, func(name string, _ T) bool { return layer.replaces(name) })
		maps.Copy(all, kind(layer))
	}
	return all
}
