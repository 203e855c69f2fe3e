package release

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/zip"
	"github.com/ulikunitz/xz/lzma"
)

func readZip(ctx context.Context, file io.ReaderAt, size int64, files *tree, hashers *hashers) error {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return err
	}
	if !endsWithOwnDirectory(file, size) {
		return io.ErrUnexpectedEOF
	}
	var pending []pendingFile
	for _, entry := range archive.File {
		name, mode, err := zipNameAndMode(entry)
		if err != nil {
			return err
		}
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
			pending = append(pending, pendingFile{node: node, open: func() (io.ReadCloser, error) { return openZipEntry(entry) }})
		}
	}
	return cutAll(ctx, pending, hashers)
}

// endsWithOwnDirectory is false for a zip that was cut short after another that it
// stores, such as a jar. The zip package takes the last directory that it finds, and
// allows for any bytes before that one's archive. Its offset then is not the file's.
func endsWithOwnDirectory(file io.ReaderAt, size int64) bool {
	const endMark, entryMark, endSize, offsetAt, searched, zip64 = "PK\x05\x06", "PK\x01\x02", 22, 16, 65 << 10, 1<<32 - 1
	from := max(0, size-searched)
	tail, _ := io.ReadAll(io.NewSectionReader(file, from, size-from)) // it has just been read
	end := bytes.LastIndex(tail[:max(0, len(tail)-endSize+len(endMark))], []byte(endMark))
	if end < 0 {
		return false
	}
	offset := int64(binary.LittleEndian.Uint32(tail[end+offsetAt:]))
	mark, _ := io.ReadAll(io.NewSectionReader(file, offset, int64(len(entryMark))))
	// An empty zip has no entry, and the package allows no bytes before one with 64-bit offsets.
	return string(mark) == entryMark || offset == from+int64(end) || offset == zip64
}

// zipNameAndMode gives entries written on Windows, which have no permissions,
// those that let any of them be a command.
func zipNameAndMode(entry *zip.File) (string, fs.FileMode, error) {
	const creatorUnix, creatorMacOS, isUTF8 = 3, 19, 1 << 11
	creator := entry.CreatorVersion >> 8
	name, unix := cmp.Or(unicodePath(entry), entry.Name), creator == creatorUnix || creator == creatorMacOS
	switch {
	case unix && entry.Mode().Perm() != 0:
		return name, entry.Mode(), nil
	// Bytes in a code page may happen to be valid UTF-8, so only the flag or the extra field says that they are.
	case !unix && unicodePath(entry) == "" && entry.Flags&isUTF8 == 0 && strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }):
		return "", 0, invalid("the name %q may be in a Windows code page, and the zip does not say which; zip it with UTF-8 names, or make a tar", name)
	}
	name = strings.ReplaceAll(name, `\`, "/")
	if strings.HasSuffix(name, "/") {
		return name, fs.ModeDir | 0o755, nil
	}
	return name, entry.Mode().Type() | 0o755, nil
}

// unicodePath is the UTF-8 name in Info-ZIP's extra field, if that still stands for the entry's own.
func unicodePath(entry *zip.File) string {
	const tag, headerSize, nameAt = 0x7075, 4, 5
	for extra := entry.Extra; len(extra) >= headerSize; {
		end := min(headerSize+int(binary.LittleEndian.Uint16(extra[2:])), len(extra))
		if field := extra[headerSize:end]; binary.LittleEndian.Uint16(extra) == tag && len(field) > nameAt && field[0] == 1 &&
			binary.LittleEndian.Uint32(field[1:]) == crc32.ChecksumIEEE([]byte(entry.Name)) {
			return string(field[nameAt:])
		}
		extra = extra[end:]
	}
	return ""
}

func readZipLink(entry *zip.File) ([]byte, error) {
	reader, err := openZipEntry(entry)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.LimitReader(reader, MaxPath+1))
}

// openZipEntry also reads the methods of compression that the zip package lacks.
func openZipEntry(entry *zip.File) (io.ReadCloser, error) {
	const deflate64, bzip2, lzma, oldZstd, zstd, xz, ppmd = 9, 12, 14, 20, 93, 95, 98
	if entry.Method == zip.Store || entry.Method == zip.Deflate {
		return entry.Open()
	}
	open := map[uint16]decompressor{
		bzip2: openBzip2, oldZstd: openZstd, zstd: openZstd, xz: openXZ,
		lzma: func(source io.Reader) (io.ReadCloser, error) { return openZipLZMA(source, entry.UncompressedSize64) },
	}[entry.Method]
	if open == nil {
		method := cmp.Or(map[uint16]string{deflate64: "Deflate64", ppmd: "PPMd"}[entry.Method], fmt.Sprint(entry.Method))
		return nil, invalid("%q is compressed with the method %s, which cannot be read; zip it with Deflate, or make a tar", entry.Name, method)
	}
	raw, err := entry.OpenRaw()
	if err != nil {
		return nil, err
	}
	stream, err := open(raw)
	return &checkedEntry{ReadCloser: stream, entry: entry, sum: crc32.NewIEEE()}, err
}

// openZipLZMA turns a zip's header into that of a .lzma file.
func openZipLZMA(source io.Reader, size uint64) (io.ReadCloser, error) {
	var header struct {
		Version, Length uint16
		Properties      byte
		Dictionary      uint32
	}
	if err := binary.Read(source, binary.LittleEndian, &header); err != nil {
		return nil, err
	}
	dictionary := min(uint64(header.Dictionary), max(size, lzma.MinDictCap))
	classic := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{header.Properties}, uint32(dictionary)), size)
	reader, err := lzma.NewReader(bufio.NewReader(io.MultiReader(bytes.NewReader(classic), source)))
	return io.NopCloser(reader), err
}

// checkedEntry holds an entry to its size and checksum.
type checkedEntry struct {
	io.ReadCloser
	entry *zip.File
	sum   hash.Hash32
	size  uint64
}

func (c *checkedEntry) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.sum.Write(p[:n])
	c.size += uint64(n)
	if c.size > c.entry.UncompressedSize64 || errors.Is(err, io.EOF) && (c.size != c.entry.UncompressedSize64 || c.sum.Sum32() != c.entry.CRC32) {
		return n, zip.ErrChecksum
	}
	return n, err
}
