package release

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/cursor"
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
	out := bytes.NewBuffer(make([]byte, 0, 16+24*len(m.entries)+36*len(m.chunks)))
	_, _ = m.WriteTo(out) // A Buffer takes every write.
	return out.Bytes()
}

// WriteTo writes what Encode gives, with no copy of it all in memory.
func (m *Manifest) WriteTo(w io.Writer) (written int64, err error) {
	const portion = 32 << 10
	var out []byte
	flushFrom := func(least int) {
		if len(out) >= least {
			if err == nil {
				_, err = w.Write(out)
			}
			written, out = written+int64(len(out)), out[:0]
		}
	}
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
			flushFrom(portion)
		}
		flushFrom(portion)
		previous = entry.Path
	}
	flushFrom(0)
	return written, err
}

// Decode reads untrusted bytes. It accepts only what Encode would write.
func Decode(data []byte) (*Manifest, error) {
	in := cursor.Over(data)
	if string(in.Take(len(manifestMagic))) != manifestMagic {
		return nil, invalid("not a manifest")
	}
	if version := in.Count(1 << 16); version != manifestVersion {
		return nil, fmt.Errorf("the manifest has format %d, and this version of Lodestar reads %d", version, manifestVersion)
	}
	const leastEntry, leastChunk = 7, 1 + len(digest.Sum{})
	entries := make([]Entry, in.Count(min(MaxEntries, in.Len()/leastEntry)))
	previous, names := "", 0
	for i := range entries {
		entry := &entries[i]
		entry.Path = previous[:in.Count(len(previous))] + string(in.Take(in.Count(MaxPath)))
		entry.Kind = Kind(in.Count(int(HardLink)))
		entry.Mode = uint32(in.Count(0o7777))
		entry.Link = string(in.Take(in.Count(MaxPath)))
		entry.Chunks = make([]Chunk, in.Count(in.Len()/leastChunk))
		for j := range entry.Chunks {
			entry.Chunks[j].Size = uint32(in.Count(MaxChunk))
			copy(entry.Chunks[j].Sum[:], in.Take(len(digest.Sum{})))
		}
		names += len(entry.Path)
		if in.Failed() || names > MaxManifest || len(entry.Path) > MaxPath {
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
