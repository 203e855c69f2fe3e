package image

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/internal/platform/disk/files"
)

// Spared are the files that UnpackBeside has not written, by their paths from the root, which begin with a slash.
type Spared struct {
	unpacker *unpacker
	open     func(name string) (*os.File, error)
	files    map[string]*tar.Header
	// touched is the directory in which a file was last spared.
	touched      string
	ours, theirs []byte
}

// UnpackBeside is UnpackLayers for one layer, but writes no file that another directory has too, with the same
// path, bytes, owner, mode and time. open gives that directory's files, and follows no link.
func (i *Image) UnpackBeside(root string, n int, open func(name string) (*os.File, error)) (*Spared, error) {
	u := newUnpacker(root)
	u.spared = &Spared{unpacker: u, open: open, files: map[string]*tar.Header{}, ours: make([]byte, aheadSize), theirs: make([]byte, aheadSize)}
	return u.spared, u.unpack(i, n)
}

// Has reports whether a file is spared.
func (s *Spared) Has(name string) bool { return s.files[name] != nil }

// Names lists them in order.
func (s *Spared) Names() []string { return slices.Sorted(maps.Keys(s.files)) }

// Size is about what they take of their tar.
func (s *Spared) Size() (size int64) {
	const headerAndPadding = 768
	for _, header := range s.files {
		size += header.Size + headerAndPadding
	}
	return size
}

// Write writes those of some files that are spared, after all.
func (s *Spared) Write(names ...string) error {
	for _, name := range names {
		header := s.files[name]
		if header == nil {
			continue
		}
		delete(s.files, name)
		twin, err := s.open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(s.unpacker.replace(s.unpacker.root+name, header, twin), twin.Close()); err != nil {
			return err
		}
	}
	return nil
}

// place first writes whichever spared files an entry could affect, so that it does just what it would without them.
func (s *Spared) place(target string, header *tar.Header, content io.Reader) error {
	u := s.unpacker
	name := target[len(u.root):]
	delete(s.files, name)
	below, absent := os.Lstat(target)
	var affected []string
	if absent == nil && below.IsDir() && header.Typeflag != tar.TypeDir {
		affected = s.Names()
	} else if header.Typeflag == tar.TypeLink {
		first, err := u.resolve(header.Linkname)
		if err != nil {
			return err
		}
		affected = []string{first[len(u.root):]}
	}
	if err := s.Write(affected...); err != nil {
		return err
	}
	// A link of a lower layer would go on leading somewhere.
	if header.Typeflag != tar.TypeReg || absent == nil && !below.Mode().IsRegular() {
		return u.replace(target, header, content)
	}
	twin, err := s.open(name)
	if err != nil {
		return u.replace(target, header, content)
	}
	defer twin.Close()
	if !s.looksLike(twin, header) {
		return u.replace(target, header, content)
	}
	whole, err := s.compare(twin, content, header.Size)
	switch {
	case err != nil:
		return err
	case whole != nil:
		return u.replace(target, header, whole)
	}
	s.files[name] = &tar.Header{Typeflag: tar.TypeReg, Size: header.Size, Mode: header.Mode, Uid: header.Uid, Gid: header.Gid, ModTime: header.ModTime}
	return s.touch(filepath.Dir(target))
}

// touch changes a directory as a new file would, so that an overlay has it in its top layer.
func (s *Spared) touch(dir string) error {
	if dir == s.touched {
		return nil
	}
	s.touched = dir
	return os.Chtimes(dir, time.Time{}, time.Now())
}

func (s *Spared) looksLike(twin *os.File, header *tar.Header) bool {
	info, err := twin.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	uid, gid := files.Owner(info)
	sameOwner := !s.unpacker.owners || uid == header.Uid && gid == header.Gid
	sameMode := info.Mode() == header.FileInfo().Mode()
	return sameOwner && sameMode && hasOneName(info) && info.Size() == header.Size && info.ModTime().Equal(header.ModTime)
}

// compare gives nil if a twin has an entry's bytes, and otherwise all of those, from their start.
func (s *Spared) compare(twin *os.File, content io.Reader, size int64) (io.Reader, error) {
	for same := int64(0); same < size; {
		n := min(size-same, int64(len(s.ours)))
		_, unread := io.ReadFull(content, s.ours[:n])
		_, twinUnread := io.ReadFull(twin, s.theirs[:n])
		if unread != nil || twinUnread != nil || !bytes.Equal(s.ours[:n], s.theirs[:n]) {
			return io.MultiReader(io.NewSectionReader(twin, 0, same), bytes.NewReader(s.ours[:n]), content), unread
		}
		same += n
	}
	return nil, nil
}
