package release

import (
	"encoding/binary"
	"fmt"

	"lodestar/internal/digest"
)

// An encoded manifest, with every number a varint:
//
//	"LSM" version entries
//	each entry: shared len(rest) rest kind mode len(link) link chunks
//	each chunk: size sum
//
// A path is the first `shared` bytes of the one before it, then `rest`.
const (
	manifestMagic   = "LSM"
	manifestVersion = 1
)

// Encode gives the manifest's one stored and transmitted form.
func (m *Manifest) Encode() []byte {
	out := make([]byte, 0, 16+24*len(m.entries)+36*len(m.chunks))
	number := func(n int) { out = binary.AppendUvarint(out, uint64(n)) }
	text := func(s string) { number(len(s)); out = append(out, s...) }
	out = append(out, manifestMagic...)
	number(manifestVersion)
	number(len(m.entries))
	previous := ""
	for _, entry := range m.entries {
		shared := 0
		for shared < min(len(previous), len(entry.Path)) && previous[shared] == entry.Path[shared] {
			shared++
		}
		number(shared)
		text(entry.Path[shared:])
		number(int(entry.Kind))
		number(int(entry.Mode))
		text(entry.Link)
		number(len(entry.Chunks))
		for _, chunk := range entry.Chunks {
			number(int(chunk.Size))
			out = append(out, chunk.Sum[:]...)
		}
		previous = entry.Path
	}
	return out
}

// Decode reads untrusted bytes. It accepts only what Encode would write.
func Decode(data []byte) (*Manifest, error) {
	in := decoder{rest: data}
	if string(in.bytes(len(manifestMagic))) != manifestMagic {
		return nil, invalid("not a manifest")
	}
	if version := in.number(1 << 16); version != manifestVersion {
		return nil, fmt.Errorf("the manifest has format %d, and this version of Lodestar reads %d", version, manifestVersion)
	}
	const leastEntry, leastChunk = 7, 1 + len(digest.Sum{})
	entries := make([]Entry, in.number(min(MaxEntries, len(in.rest)/leastEntry)))
	previous, names := "", 0
	for i := range entries {
		entry := &entries[i]
		entry.Path = previous[:in.number(len(previous))] + string(in.bytes(in.number(MaxPath)))
		entry.Kind = Kind(in.number(int(HardLink)))
		entry.Mode = uint32(in.number(0o7777))
		entry.Link = string(in.bytes(in.number(MaxPath)))
		entry.Chunks = make([]Chunk, in.number(len(in.rest)/leastChunk))
		for j := range entry.Chunks {
			entry.Chunks[j].Size = uint32(in.number(MaxChunk))
			copy(entry.Chunks[j].Sum[:], in.bytes(len(digest.Sum{})))
		}
		if names += len(entry.Path); in.failed || names > MaxManifest || len(entry.Path) > MaxPath {
			return nil, errMalformed
		}
		previous = entry.Path
	}
	m, err := New(entries)
	if err == nil && m.id != digest.Of(data) {
		return nil, errMalformed
	}
	return m, err
}

var errMalformed = invalid("the manifest is malformed")

// decoder returns zeros once it has failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) number(most int) int {
	n, width := binary.Uvarint(d.rest)
	if width <= 0 || n > uint64(most) {
		d.rest, d.failed = nil, true
		return 0
	}
	d.rest = d.rest[width:]
	return int(n)
}

func (d *decoder) bytes(n int) []byte {
	if n > len(d.rest) {
		d.rest, d.failed = nil, true
		return nil
	}
	taken := d.rest[:n]
	d.rest = d.rest[n:]
	return taken
}
