// Package release turns artifacts into manifests and chunks, and back into files.
//
// A release's id depends on its paths, kinds, modes, links and bytes alone, not
// on the container, the order of its entries, owners or times.
// So the rule for cutting chunks and the manifest's encoding may never change. It
// stores nothing: chunks go to a Sink, and come from a Source.
package release

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
)

// Limits of one release.
const (
	MaxSize    = 300_000_000_000
	MaxEntries = 2_000_000
	// MaxManifest bounds the encoded manifest.
	MaxManifest = 256 << 20
	MaxPath     = 4000
	maxName     = 255
)

// ErrInvalid marks an artifact or manifest that is malformed, unsafe or past a
// limit: the fault is in the input, and trying again cannot help.
var ErrInvalid = errors.New("invalid artifact")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// Kind is what an entry is.
type Kind uint8

// The kinds of entry.
const (
	File Kind = iota
	Dir
	Symlink
	HardLink
)

// Entry is one name in a release.
type Entry struct {
	// Path is relative and clean, with slashes. It need not be UTF-8.
	Path string
	Kind Kind
	// Mode is the Unix permissions (0o7777) of a File or Dir, and otherwise zero.
	Mode uint32
	// Link is a Symlink's text, or the path of the earlier File that a HardLink shares.
	Link string
	// Chunks are a File's bytes, as Cut divides them. An empty file has none.
	Chunks []Chunk
}

// Size is the length of a File.
func (e Entry) Size() (size int64) {
	for _, chunk := range e.Chunks {
		size += int64(chunk.Size)
	}
	return size
}

// Manifest describes a release. It is valid and immutable: callers must not
// change the slices that it returns.
type Manifest struct {
	id      digest.Sum
	entries []Entry
	chunks  []Chunk
	size    int64
}

// New checks entries and takes them over. They must be sorted by Path, bytewise,
// and list every directory but the root.
func New(entries []Entry) (*Manifest, error) {
	m := &Manifest{entries: entries}
	if err := m.check(); err != nil {
		return nil, err
	}
	count := 0
	for _, entry := range entries {
		count += len(entry.Chunks)
	}
	m.chunks = make([]Chunk, 0, count)
	for i, entry := range entries {
		entries[i].Chunks = nil
		if start := len(m.chunks); len(entry.Chunks) > 0 {
			m.chunks = append(m.chunks, entry.Chunks...)
			entries[i].Chunks = slices.Clip(m.chunks[start:])
		}
	}
	id, length := m.sum()
	if length > MaxManifest {
		return nil, invalid("its list of files takes more than the limit of %d MiB", MaxManifest>>20)
	}
	m.id = id
	return m, nil
}

func (m *Manifest) sum() (_ digest.Sum, length int64) {
	hash := sha256.New()
	length, _ = m.WriteTo(hash) // A hash takes every write.
	return digest.Sum(hash.Sum(nil)), length
}

// Verify fails if the manifest no longer has its id, as after a write to a slice that it returned.
// Whoever deletes by a manifest calls it first.
func (m *Manifest) Verify() error {
	if id, _ := m.sum(); id != m.id {
		return fmt.Errorf("the manifest of %s has changed in memory", m.id.Short())
	}
	return nil
}

// ID names the release. It is the SHA-256 of Encode.
func (m *Manifest) ID() digest.Sum { return m.id }

// Entries are sorted by Path.
func (m *Manifest) Entries() []Entry { return m.entries }

// Chunks lists every file's chunks, in the order of Entries, repeats included.
// Damage reports and repairs name chunks by their position here.
func (m *Manifest) Chunks() []Chunk { return m.chunks }

// Size is the length of all files together.
func (m *Manifest) Size() int64 { return m.size }

// Find returns the entry at a path.
func (m *Manifest) Find(name string) (Entry, bool) {
	i, ok := m.search(name)
	if !ok {
		return Entry{}, false
	}
	return m.entries[i], true
}

func (m *Manifest) search(name string) (index int, found bool) {
	return slices.BinarySearchFunc(m.entries, name, func(e Entry, name string) int { return strings.Compare(e.Path, name) })
}

func (m *Manifest) check() error {
	if len(m.entries) > MaxEntries {
		return errTooMany
	}
	for i := 1; i < len(m.entries); i++ {
		if m.entries[i-1].Path >= m.entries[i].Path {
			return invalid("%q is out of order", m.entries[i].Path)
		}
	}
	checked := "."
	for _, entry := range m.entries {
		if err := m.checkEntry(entry); err != nil {
			return err
		}
		if dir := path.Dir(entry.Path); dir != checked && dir != "." {
			if parent, ok := m.Find(dir); !ok || parent.Kind != Dir {
				return invalid("%q lies under %q, which is not a directory", entry.Path, dir)
			}
			checked = dir
		}
		m.size += entry.Size()
		if m.size > MaxSize {
			return errTooLarge
		}
	}
	return nil
}

var (
	errTooMany  = invalid("it has more than the limit of %d files", MaxEntries)
	errTooLarge = invalid("its files take more than the limit of %d GB", MaxSize/1_000_000_000)
)

func (m *Manifest) checkEntry(e Entry) error {
	if err := checkPath(e.Path); err != nil {
		return err
	}
	isLink := e.Kind == Symlink || e.Kind == HardLink
	switch {
	case e.Kind > HardLink, e.Mode > 0o7777, isLink && e.Mode != 0, !isLink && e.Link != "", e.Kind != File && len(e.Chunks) > 0:
		return invalid("the entry for %q is malformed", e.Path)
	case isLink && (e.Link == "" || len(e.Link) > MaxPath || strings.Contains(e.Link, "\x00")):
		return invalid("the link %q has an empty or impossible target", e.Path)
	case e.Kind == HardLink:
		if first, ok := m.Find(e.Link); !ok || first.Kind != File || e.Link >= e.Path {
			return invalid("the hard link %q names %q, which is not an earlier file", e.Path, e.Link)
		}
	}
	for i, chunk := range e.Chunks {
		if chunk.Size == 0 || chunk.Size > MaxChunk || chunk.Size < MinChunk && i < len(e.Chunks)-1 {
			return invalid("%q has a chunk of %d bytes", e.Path, chunk.Size)
		}
	}
	return nil
}

func checkPath(name string) error {
	if len(name) > MaxPath {
		return invalid("the path %.60q... is longer than the limit of %d bytes", name, MaxPath)
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case part == "" || part == "." || part == "..":
			return invalid("the path %q escapes the release", name)
		case len(part) > maxName || strings.Contains(part, "\x00"):
			return invalid("the path %q has a name that no file can have", name)
		}
	}
	return nil
}

// UniqueSize is the length of the release's distinct chunks, less those that any base has.
func (m *Manifest) UniqueSize(bases ...*Manifest) (size int64) {
	left := SetOf(m.chunks)
	for chunk := range left.All() {
		size += int64(chunk.Size)
	}
	counted := SetOf()
	for _, base := range bases {
		for i, chunk := range base.chunks {
			if left.Has(chunk) && counted.Add(&base.chunks[i]) {
				size -= int64(chunk.Size)
			}
		}
	}
	return size
}

// SizeAt is the length of the chunks at some positions in Chunks.
func (m *Manifest) SizeAt(positions []uint32) (size int64) {
	for _, position := range positions {
		size += int64(m.chunks[position].Size)
	}
	return size
}
