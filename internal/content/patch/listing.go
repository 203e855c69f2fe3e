package patch

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/release"
)

// A listing is a release's entries without their chunks. Each is how many bytes
// to drop from the end of the previous path, what to add, NUL, the kind and
// mode, then for a link its target and NUL. It travels as a delta, like a file.

func encodeListing(m *release.Manifest) (out []byte) {
	if m == nil {
		return nil
	}
	var previous []byte
	for _, entry := range m.Entries() {
		name := []byte(entry.Path)
		shared := match.CommonPrefix(previous, name)
		out = append(append(binary.AppendUvarint(out, uint64(len(previous)-shared)), name[shared:]...), 0)
		out = binary.BigEndian.AppendUint16(out, uint16(entry.Kind)<<12|uint16(entry.Mode))
		if entry.Kind >= release.Symlink {
			out = append(append(out, entry.Link...), 0)
		}
		previous = name
	}
	return out
}

func decodeListing(listing []byte) (entries []release.Entry, err error) {
	// Most entries have one NUL, and the least of them five bytes.
	entries = make([]release.Entry, 0, min(bytes.Count(listing, []byte{0}), len(listing)/5, release.MaxEntries))
	previous, total := "", 0
	for len(listing) > 0 {
		drop, n := binary.Uvarint(listing)
		if n <= 0 || drop > uint64(len(previous)) || len(entries) >= release.MaxEntries || total > release.MaxManifest {
			return nil, errListing
		}
		added, rest, _ := bytes.Cut(listing[n:], []byte{0})
		if len(rest) < 2 || len(added) > release.MaxPath {
			return nil, errListing
		}
		bits := binary.BigEndian.Uint16(rest)
		entry := release.Entry{Path: previous[:len(previous)-int(drop)] + string(added), Kind: release.Kind(bits >> 12), Mode: uint32(bits & 0o7777)}
		listing = rest[2:]
		if entry.Kind >= release.Symlink {
			var link []byte
			link, listing, _ = bytes.Cut(listing, []byte{0})
			entry.Link = string(link)
		}
		if entry.Path <= previous {
			return nil, errListing
		}
		entries, previous, total = append(entries, entry), entry.Path, total+len(entry.Path)
	}
	return entries, nil
}

var errListing = malformed("its list of files is invalid")

func (f *forest) writeListing(w io.Writer, target, base *release.Manifest, o delta.Options) error {
	old, listing := encodeListing(base), encodeListing(target)
	if bytes.Equal(old, listing) {
		_, err := w.Write([]byte{0})
		return err
	}
	if len(old)+len(listing) > maxListing {
		return fmt.Errorf("the lists of files take more than the limit of %d MiB", maxListing>>20)
	}
	o.Cores = 4
	o.Hints = []match.Hint{{At: len(old)}}[:min(len(old), 1)]
	var encoded bytes.Buffer
	_, err := delta.Encode(f.ctx, &encoded, delta.Unit{Version: f.version, Data: slices.Concat(old, listing), Sources: []int{len(old)}, Targets: []int{len(listing)}}, o)
	if err != nil {
		return err
	}
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(len(listing)+1))); err != nil {
		return err
	}
	return writeSection(w, bytes.NewReader(encoded.Bytes()))
}

// readListing refuses a listing longer than most.
func (f *forest) readListing(r *bufio.Reader, base *release.Manifest, most int64) ([]release.Entry, error) {
	old := encodeListing(base)
	size, err := readLength(r, int(max(min(int64(maxListing-len(old)), most), 0))+1)
	if err != nil {
		return nil, err
	}
	size--
	if size < 0 {
		return decodeListing(old)
	}
	encoded, err := readSection(r, maxDelta(size))
	if err != nil {
		return nil, err
	}
	unit := delta.Unit{Version: f.version, Data: slices.Grow(old, size)[:len(old)+size], Sources: []int{len(old)}, Targets: []int{size}}
	if err := delta.Decode(f.ctx, unit, encoded); err != nil {
		return nil, cmp.Or(f.ctx.Err(), malformed("its list of files: %w", err))
	}
	return decodeListing(unit.Data[len(old):])
}

// maxDelta is more than any delta needs for a target of this size.
func maxDelta(size int) int { return size + size/4 + 1<<16 }
