package release

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// readArchive goes by an archive's first bytes, not by its name.
func readArchive(ctx context.Context, name string, files *tree, hashers *hashers) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	buffered := bufio.NewReaderSize(file, 64<<10)
	head, _ := buffered.Peek(tarBlock)
	starts := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }
	var stream io.Reader = buffered
	var inPlace string
	switch {
	case len(head) == tarBlock && string(head[257:262]) == "ustar", !knownMagic(starts):
		if info.Mode().IsRegular() {
			inPlace = name
		}
	case starts(zipMagic):
		return inputError(readZip(ctx, file, info.Size(), files, hashers))
	case starts(gzipMagic):
		stream, err = gzip.NewReader(buffered)
	case starts(xzMagic):
		stream, err = xz.NewReader(buffered)
	case starts(bzip2Magic):
		stream = bzip2.NewReader(buffered)
	default:
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(buffered); err == nil {
			defer decoder.Close()
			stream = decoder
		}
	}
	if err == nil {
		err = readTar(ctx, stream, inPlace, files, hashers)
	}
	return inputError(err)
}

const (
	zipMagic   = "PK"
	gzipMagic  = "\x1f\x8b"
	xzMagic    = "\xfd7zXZ"
	bzip2Magic = "BZh"
	zstdMagic  = "\x28\xb5\x2f\xfd"
	// pzstd starts with a skippable frame.
	zstdSkipMagic = "\x50\x2a\x4d\x18"
	tarBlock      = 512
)

func knownMagic(starts func(string) bool) bool {
	return starts(zipMagic) || starts(gzipMagic) || starts(xzMagic) || starts(bzip2Magic) || starts(zstdMagic) || starts(zstdSkipMagic)
}

// inputError blames the archive for any failure but the disk's or the caller's.
func inputError(err error) error {
	var diskErr *fs.PathError
	switch {
	case err == nil, errors.Is(err, ErrInvalid), errors.As(err, &diskErr), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF), errors.Is(err, zip.ErrFormat):
		return invalid("the archive is truncated")
	}
	return invalid("the archive is damaged (%v)", err)
}

type countingReader struct {
	reader io.Reader
	count  int64
	// ended is set at a clean end, which a decompressor that is cut short does not give.
	ended bool
}

func (c *countingReader) Read(p []byte) (int, error) {
	n, err := c.reader.Read(p)
	c.count, c.ended = c.count+int64(n), errors.Is(err, io.EOF)
	return n, err
}

// readTar takes the stream's own path in inPlace, if it is not compressed.
func readTar(ctx context.Context, stream io.Reader, inPlace string, files *tree, hashers *hashers) error {
	counted := &countingReader{reader: stream}
	archive := tar.NewReader(counted)
	cutter := cutter{hashers: hashers}
	defer cutter.flush()
	for ctx.Err() == nil {
		next := (counted.count + tarBlock - 1) / tarBlock * tarBlock
		header, err := archive.Next()
		switch {
		case err != nil && next == 0 && (errors.Is(err, tar.ErrHeader) || counted.ended && counted.count < tarBlock):
			return invalid("not a directory, tar or zip; put a lone file in a directory")
		case errors.Is(err, io.EOF) && counted.count < next+tarBlock:
			// The tar package takes a cut between two entries for the end.
			return io.ErrUnexpectedEOF
		case errors.Is(err, io.EOF):
			return readTrailer(stream)
		case err != nil:
			return err
		}
		file, err := addTarEntry(header, files)
		if err == nil && file != nil {
			at := origin{inPlace, counted.count}
			if isSparse(header) {
				at = origin{}
			}
			err = cutter.cut(ctx, file, archive, at)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// addTarEntry returns the node that the entry's bytes belong to, if any.
func addTarEntry(header *tar.Header, files *tree) (*node, error) {
	switch header.Typeflag {
	case tar.TypeXGlobalHeader:
		return nil, nil
	case tar.TypeLink:
		return nil, files.link(header.Name, header.Linkname)
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		return files.add(header.Name, fileMode(uint32(header.Mode)), header.Size, "")
	case tar.TypeDir, tar.TypeSymlink, tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
		_, err := files.add(header.Name, header.FileInfo().Mode(), 0, header.Linkname)
		return nil, err
	}
	return nil, invalid("%q has the tar type %q, which a release cannot hold", header.Name, header.Typeflag)
}

func isSparse(header *tar.Header) bool {
	for key := range header.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") {
			return true
		}
	}
	return header.Typeflag == tar.TypeGNUSparse
}

// readTrailer reaches the compressor's checksum. It also refuses entries after
// the end marker, which would otherwise be lost without a word.
func readTrailer(stream io.Reader) error {
	const limit = 64 << 20
	buf := make([]byte, 64<<10)
	for total := 0; total < limit; total += len(buf) {
		n, err := fill(stream, buf)
		if bytes.Count(buf[:n], []byte{0}) != n {
			break
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return invalid("more data follows the end of the archive")
}

func readZip(ctx context.Context, file io.ReaderAt, size int64, files *tree, hashers *hashers) error {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return err
	}
	var pending []pendingFile
	for _, entry := range archive.File {
		name, mode := zipNameAndMode(entry)
		if entry.Flags&1 != 0 {
			return invalid("%q is encrypted", name)
		}
		var target []byte
		if mode&fs.ModeSymlink != 0 {
			if target, err = readZipLink(entry); err != nil {
				return err
			}
		}
		node, err := files.add(name, mode, int64(entry.UncompressedSize64), string(target))
		if err != nil {
			return err
		}
		if node.kind == File {
			pending = append(pending, pendingFile{node: node, open: entry.Open})
		}
	}
	return cutAll(ctx, pending, hashers)
}

// zipNameAndMode gives entries written on Windows, which have no permissions,
// those that let any of them be a command.
func zipNameAndMode(entry *zip.File) (string, fs.FileMode) {
	const creatorUnix, creatorMacOS = 3, 19
	creator := entry.CreatorVersion >> 8
	if (creator == creatorUnix || creator == creatorMacOS) && entry.Mode().Perm() != 0 {
		return entry.Name, entry.Mode()
	}
	name := strings.ReplaceAll(entry.Name, `\`, "/")
	if strings.HasSuffix(name, "/") {
		return name, fs.ModeDir | 0o755
	}
	return name, entry.Mode().Type() | 0o755
}

func readZipLink(entry *zip.File) ([]byte, error) {
	reader, err := entry.Open()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.LimitReader(reader, MaxPath+1))
}
