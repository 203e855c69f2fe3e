package image

import (
	"archive/tar"
	"bytes"
	"cmp"
	"hash/fnv"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/release"
)

// Facts are all that Verify learns from one sound layer.
type Facts struct {
	Size    int64 `cbor:"1,keyasint"`
	Entries int64 `cbor:"2,keyasint"`
	// Capabilities and Pointers are what it adds to an image's.
	Capabilities map[string][]int  `cbor:"3,keyasint,omitempty"`
	Pointers     map[string]string `cbor:"4,keyasint,omitempty"`
	// Replaced has the hashes of its entries' names, which take less room.
	Replaced []uint64 `cbor:"5,keyasint,omitempty"`
	// Accounts is nil if it has no /etc/passwd.
	Accounts *Accounts `cbor:"6,keyasint,omitempty"`
}

// factsOf reads a layer's tar, and adds its entries to a total.
func factsOf(stream io.Reader, total *tally) (Facts, error) {
	f := Facts{Capabilities: map[string][]int{}, Pointers: map[string]string{}}
	err := eachIn(stream, func(header *tar.Header, content io.Reader) error {
		f.Size, f.Entries = f.Size+header.Size, f.Entries+1
		content, err := f.noteOddities(header, content)
		return cmp.Or(total.add(header.Size, 1), err, f.noteAccounts(header, content))
	})
	return f, err
}

func hashName(name string) uint64 {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, name) // a hash never fails
	return hash.Sum64()
}

// noteOddities returns what is left to read of the entry, which is all of it.
func (f *Facts) noteOddities(header *tar.Header, content io.Reader) (io.Reader, error) {
	const most = 100
	name := path.Join("/", header.Name)
	gone := name
	if deleted, isWhiteout := strings.CutPrefix(path.Base(name), whiteoutPrefix); isWhiteout {
		gone = path.Join(path.Dir(name), deleted)
	}
	delete(f.Capabilities, gone)
	delete(f.Pointers, gone)
	if header.Typeflag != tar.TypeDir {
		f.Replaced = append(f.Replaced, hashName(gone))
	}
	if numbers := release.CapabilitiesIn(header); len(numbers) > 0 && len(f.Capabilities) < most {
		f.Capabilities[name] = numbers
	}
	if header.Typeflag != tar.TypeReg || !release.MayBePointer(header.Size) {
		return content, nil
	}
	text, err := io.ReadAll(content)
	if problem := release.PointerIn(text); problem != "" && len(f.Pointers) < most {
		f.Pointers[name] = problem
	}
	return bytes.NewReader(text), err
}

func (f *Facts) noteAccounts(header *tar.Header, content io.Reader) error {
	if path.Join("/", header.Name) != "/etc/passwd" {
		return nil
	}
	text, err := io.ReadAll(io.LimitReader(content, LargestDocument))
	f.Accounts = new(ParseAccounts(string(text)))
	return err
}

// replaces reports whether the layer has another file, or none, at a path or at a directory above it.
func (f *Facts) replaces(name string) bool {
	for ; len(name) > 1; name = path.Dir(name) {
		if slices.Contains(f.Replaced, hashName(name)) {
			return true
		}
	}
	return false
}

// merged is what the topmost layers leave of one kind.
func merged[T any](layers []Facts, kind func(Facts) map[string]T) map[string]T {
	all := map[string]T{}
	for _, layer := range layers {
		maps.DeleteFunc(all, func(name string, _ T) bool { return layer.replaces(name) })
		maps.Copy(all, kind(layer))
	}
	return all
}
