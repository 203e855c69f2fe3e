// Package filetree reads files in place, whether they are in a directory, in a
// release's chunks or in a tar. It writes nothing.
package filetree

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// Tree maps paths to files. A link to a file in the tree is that file, and any
// other link is left out.
type Tree map[string]File

// File is one file's bytes.
type File struct {
	Size   int64
	offset int64
	source func() (source, error)
	// chunks and from are set for a whole file of a release.
	chunks []release.Chunk
	from   release.Source
}

// OfChunks is the file that some chunks make.
func OfChunks(chunks []release.Chunk, from release.Source) File {
	open := func() (source, error) { return &chunked{from: from, chunks: chunks}, nil }
	return File{Size: release.Entry{Chunks: chunks}.Size(), source: open, chunks: chunks, from: from}
}

// Lazy is a file whose chunks are fetched only if it is opened.
func Lazy(size int64, from release.Source, fetch func() ([]release.Chunk, error)) File {
	return File{Size: size, source: func() (source, error) {
		chunks, err := fetch()
		return &chunked{from: from, chunks: chunks}, err
	}}
}

// Chunks name the file's bytes. It has none unless it is a whole file of a release.
func (f File) Chunks() []release.Chunk { return f.chunks }

type source interface {
	io.ReaderAt
	io.Closer
}

// Reader is an open File.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// Open returns a reader, which the caller must close.
func (f File) Open() (Reader, error) {
	opened, err := f.source()
	return Reader{io.NewSectionReader(opened, f.offset, f.Size), opened}, err
}

// ReadAll refuses a file of more than limit bytes.
func (f File) ReadAll(limit int64) ([]byte, error) {
	if f.Size > limit {
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d", f.Size, limit)
	}
	reader, err := f.Open()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := make([]byte, f.Size)
	_, err = io.ReadFull(reader, data)
	return data, err
}

// Names lists the paths in order.
func (t Tree) Names() []string { return slices.Sorted(maps.Keys(t)) }

// Under is the tree below a directory.
func (t Tree) Under(dir string) Tree {
	if dir == "." {
		return t
	}
	sub := Tree{}
	for name, file := range t {
		if rest, ok := strings.CutPrefix(name, dir+"/"); ok {
			sub[rest] = file
		}
	}
	return sub
}

// link adds the files that links lead to. Their targets are relative to the root.
func (t Tree) link(targets map[string]string) Tree {
	const mostHops = 8
	for name, target := range targets {
		for hop := 0; targets[target] != "" && hop < mostHops; hop++ {
			target = targets[target]
		}
		if file, ok := t[target]; ok {
			t[name] = file
		}
	}
	return t
}

// Dir lists a directory.
func Dir(dir string) (Tree, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	tree, links := Tree{}, map[string]string{}
	err = files.Walk(root, func(name string, info fs.FileInfo) error {
		full := filepath.Join(dir, name)
		if info.Mode().Type() == fs.ModeSymlink {
			target, err := os.Readlink(full)
			links[name] = path.Join(path.Dir(name), filepath.ToSlash(target))
			return err
		}
		if !info.IsDir() {
			tree[name] = File{Size: info.Size(), source: func() (source, error) { return os.Open(full) }}
		}
		return nil
	})
	return tree.link(links), err
}

// Tar lists a tar that is not compressed.
func Tar(file File) (Tree, error) {
	reader, err := file.Open()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	tree, links := Tree{}, map[string]string{}
	for archive := tar.NewReader(reader); len(tree)+len(links) <= release.MaxEntries; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return tree.link(links), nil
		} else if err != nil {
			return nil, err
		}
		switch name := path.Clean(header.Name); header.Typeflag {
		case tar.TypeReg:
			at, _ := reader.Seek(0, io.SeekCurrent) // that cannot fail
			tree[name] = File{Size: header.Size, offset: file.offset + at, source: file.source}
		case tar.TypeSymlink:
			links[name] = path.Join(path.Dir(name), header.Linkname)
		case tar.TypeLink:
			links[name] = path.Clean(header.Linkname)
		}
	}
	return nil, fmt.Errorf("it has more than %d files", release.MaxEntries)
}

// Release lists a release that is not installed.
func Release(m *release.Manifest, chunks release.Source) Tree {
	tree, links := Tree{}, map[string]string{}
	for _, entry := range m.Entries() {
		switch entry.Kind {
		case release.File:
			tree[entry.Path] = OfChunks(entry.Chunks, chunks)
		case release.Symlink:
			links[entry.Path] = path.Join(path.Dir(entry.Path), entry.Link)
		case release.HardLink:
			links[entry.Path] = entry.Link
		}
	}
	return tree.link(links)
}

// chunked reads a file from its chunks. It is quick going forwards.
type chunked struct {
	from   release.Source
	chunks []release.Chunk
	// data is the chunk before next, which starts at offset start.
	data  []byte
	next  int
	start int64
}

func (c *chunked) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < c.start {
		c.data, c.next, c.start = c.data[:0], 0, 0
	}
	for n < len(p) {
		at := offset + int64(n)
		if at < c.start+int64(len(c.data)) {
			n += copy(p[n:], c.data[at-c.start:])
			continue
		}
		c.start, c.data = c.start+int64(len(c.data)), c.data[:0]
		for ; c.next < len(c.chunks) && at >= c.start+int64(c.chunks[c.next].Size); c.next++ {
			c.start += int64(c.chunks[c.next].Size)
		}
		if c.next == len(c.chunks) {
			return n, io.EOF
		}
		if c.data, err = c.from.Append(c.data, c.chunks[c.next]); err != nil {
			return n, err
		}
		c.next++
	}
	return n, nil
}

func (*chunked) Close() error { return nil }
