// Package crate lays out some files of an app's outbox as a release, and reads them back:
//
//	label      a message.Crate
//	index      a list of File, the newest first
//	0, 1, ...  the files, by their places in the index
//
// So the patcher pairs each dump with the one before, whatever the app calls them.
package crate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// A crate takes no further file once it has MostFiles, or would pass UsualBytes.
	MostFiles, UsualBytes = 2048, 32 << 20
	// LargestFile leaves room for the label and the index, in a release that a ground of any level takes.
	LargestFile = 64_000_000_000 - 1_000_000

	labelPath, indexPath = "label", "index"
	longestName          = 255
	largestIndex         = MostFiles * (longestName + 64)
)

// ErrMalformed is wrapped for a release that no agent packed.
var ErrMalformed = errors.New("the release is no crate")

// File is one that an app put in its outbox.
type File struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Modified is in Unix nanoseconds, by its machine's clock.
	Modified int64
	// Mark lets its machine tell it from a later file of the same name.
	Mark uint32
	// Chunks are in the manifest.
	Chunks []release.Chunk `cbor:"-"`
}

// Size is the file's length.
func (f File) Size() int64 { return release.Entry{Chunks: f.Chunks}.Size() }

// ID is the same each time that one machine packs one file, as it may after its disk has gone back.
func (f File) ID(machine int) digest.Short {
	if len(f.Chunks) == 0 { // nil and empty are encoded differently
		f.Chunks = nil
	}
	return digest.Of(wire.Encode([]any{machine, f.Name, f.Modified, f.Chunks})).Short()
}

// Copy writes the file's bytes.
func (f File) Copy(w io.Writer, source release.Source) (err error) {
	var data []byte
	for _, chunk := range f.Chunks {
		if data, err = source.Append(data[:0], chunk); err != nil {
			return err
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// IsName reports whether a file may have a name. One that begins with a dot is the app's draft.
func IsName(name string) bool {
	unfit := func(r rune) bool { return r == '/' || unicode.IsControl(r) }
	return name != "" && len(name) <= longestName && name[0] != '.' && utf8.ValidString(name) && !strings.ContainsFunc(name, unfit)
}

// Add puts a file's bytes in a sink.
func Add(ctx context.Context, file File, content io.Reader, sink release.Sink) (_ File, err error) {
	file.Chunks, err = release.SplitStream(ctx, content, sink)
	return file, err
}

// Close makes the crate of some files that were added, the newest first. It fills in the label's counts.
func Close(label message.Crate, files []File, sink release.Sink) (_ *release.Manifest, err error) {
	label.Release, label.Files, label.Bytes = digest.Sum{}, len(files), 0
	entries := map[string][]release.Chunk{}
	for place, file := range files {
		entries[strconv.Itoa(place)] = file.Chunks
		label.Bytes += file.Size()
	}
	for path, value := range map[string]any{labelPath: label, indexPath: files} {
		if entries[path], err = release.Split(wire.Encode(value), sink); err != nil {
			return nil, err
		}
	}
	return release.OfFiles(entries)
}

// Source holds crates.
type Source interface {
	release.Source
	Manifest(id digest.Sum) (*release.Manifest, error)
}

// Open reads a crate's label and its files, the newest first. It trusts neither.
func Open(source Source, id digest.Sum) (label message.Crate, files []File, err error) {
	m, err := source.Manifest(id)
	if err != nil {
		return label, nil, err
	}
	if label, err = decode[message.Crate](m, source, labelPath); err != nil {
		return label, nil, err
	}
	if files, err = decode[[]File](m, source, indexPath); err != nil {
		return label, nil, err
	}
	var bytes int64
	for place := range files {
		entry, found := m.Find(strconv.Itoa(place))
		if !found || !IsName(files[place].Name) {
			return label, nil, fmt.Errorf("%w: file %d is missing, or badly named", ErrMalformed, place)
		}
		files[place].Chunks, bytes = entry.Chunks, bytes+entry.Size()
	}
	box, _ := message.ParseBox(label.Box.String())
	if counted := label.Files == len(files) && label.Bytes == bytes; !counted || len(files) == 0 || box.App == "" {
		return label, nil, fmt.Errorf("%w: its label is wrong", ErrMalformed)
	}
	label.Release = id
	return label, files, nil
}

func decode[T any](m *release.Manifest, source release.Source, path string) (value T, err error) {
	entry, found := m.Find(path)
	if !found || entry.Size() > largestIndex {
		return value, fmt.Errorf("%w: it has no %s", ErrMalformed, path)
	}
	var data []byte
	for _, chunk := range entry.Chunks {
		if data, err = source.Append(data, chunk); err != nil {
			return value, err
		}
	}
	if value, err = wire.Decode[T](data); err != nil {
		return value, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return value, nil
}
