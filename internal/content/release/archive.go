package release

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
)

const tarBlock = 512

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
	buffered := withLongerPadding(file, info.Size(), file)
	head, _ := buffered.Peek(tarBlock)
	open := decompressorFor(head)
	switch isTar := len(head) == tarBlock && string(head[257:262]) == "ustar"; {
	case !isTar && isZip(head):
		return inputError(readZip(ctx, file, info.Size(), files, hashers))
	case !isTar && open != nil:
		return inputError(readCompressed(ctx, open, buffered, files, hashers))
	case !info.Mode().IsRegular():
		name = ""
	}
	// The padding is left out, or it could stand in for a missing end marker.
	var plain io.Reader = buffered
	if name != "" {
		plain = io.LimitReader(buffered, info.Size())
	}
	return inputError(readTar(ctx, plain, name, files, hashers))
}

func isZip(head []byte) bool {
	return len(head) > 2 && string(head[:2]) == "PK" && (head[2] < ' ' || bytes.HasPrefix(head, []byte("PK00PK")))
}

func readCompressed(ctx context.Context, open decompressor, source io.Reader, files *tree, hashers *hashers) error {
	stream, err := open(source)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err = readTar(ctx, stream, "", files, hashers); errors.Is(err, errStreamEnded) {
		return readTrailer(source)
	}
	return err
}

// errStreamEnded says that a tar was read whole, and that its compressed stream is not the end of the file.
var errStreamEnded = errors.New("the compressed stream has ended")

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
	// GNU tar writes these for --label and --listed-incremental.
	const volumeLabel, listedDir = 'V', 'D'
	switch header.Typeflag {
	case tar.TypeXGlobalHeader, volumeLabel:
		return nil, nil
	case listedDir:
		_, err := files.add(header.Name, fs.ModeDir|fileMode(uint32(header.Mode)), 0, "")
		return nil, err
	case tar.TypeLink:
		return nil, files.link(header.Name, header.Linkname)
	case tar.TypeReg, tar.TypeCont, tar.TypeGNUSparse:
		files.built.noteCapabilities(strings.Clone(path.Clean(header.Name)), CapabilitiesIn(header))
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
		} else if isNoFurtherStream(err) {
			return errStreamEnded
		} else if err != nil {
			return err
		}
	}
	return invalid("more data follows the end of the archive")
}
