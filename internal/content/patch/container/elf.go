package container

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"io"
	"slices"
	"strings"

	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// An ELF file's text is the file with its compressed sections inflated in
// place, so that it can be read as an executable. Its frame has, for each of
// them, its index, the header before its stream, and the checksum after it.

const adlerSize = 4

// zlibHeader returns what precedes the deflate stream in a section, or nil if it is not compressed with zlib.
func zlibHeader(data scratch.Blob, s *elf64.Section) ([]byte, error) {
	const standard, legacy = 24 + 2, 12 + 2
	if !s.InFile() || s.Size < standard+adlerSize || s.Flags&elf.SHF_COMPRESSED == 0 && !strings.HasPrefix(s.Name, ".zdebug") {
		return nil, nil
	}
	header, err := readRange(data, s.Offset, s.Offset+standard, standard)
	switch {
	case err != nil:
		return nil, err
	case bytes.HasPrefix(header, []byte("ZLIB")):
		return header[:legacy], nil
	case elf.CompressionType(le.Uint32(header)) == elf.COMPRESS_ZLIB:
		return header, nil
	}
	return nil, nil
}

// toggleSize XORs the inflated size in a section's header.
func toggleSize(header []byte, size int64) {
	if bytes.HasPrefix(header, []byte("ZLIB")) {
		binary.BigEndian.PutUint32(header[8:], binary.BigEndian.Uint32(header[8:])^uint32(size))
	} else {
		xor32(header[8:], uint32(size))
	}
}

func toggleAdler(trailer []byte, sum uint32) {
	binary.BigEndian.PutUint32(trailer, binary.BigEndian.Uint32(trailer)^sum)
}

// Compressed reports whether an ELF file has anything to inflate.
func Compressed(v version.Number, data scratch.Blob) (bool, error) {
	f := elf64.Parse(v, data, data.Size())
	for i := 0; f != nil && f.Regular && i < len(f.Sections); i++ {
		if header, err := zlibHeader(data, &f.Sections[i]); header != nil || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// replaceSections returns the file with new contents for some sections, by
// index, and with everything after them moved. Replacing them back restores it.
func replaceSections(data scratch.Blob, f *elf64.File, contents map[int]scratch.Blob) (scratch.Blob, error) {
	moved := func(offset int64) uint64 {
		result := offset
		for i, replacement := range contents {
			if s := f.Sections[i]; s.Offset+s.Size <= offset {
				result += replacement.Size() - s.Size
			}
		}
		return uint64(result)
	}
	tableSize := int64(len(f.Sections) * elf64.EntrySize)
	header, err1 := readRange(data, 0, elf64.HeaderSize, elf64.HeaderSize)
	table, err2 := readRange(data, f.TableAt, f.TableAt+tableSize, tableSize)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	type splice struct {
		from, to int64
		with     scratch.Blob
	}
	splices := []splice{{0, elf64.HeaderSize, bytes.NewReader(header)}, {f.TableAt, f.TableAt + tableSize, bytes.NewReader(table)}}
	le.PutUint64(header[elf64.TableAtAt:], moved(f.TableAt))
	for i, s := range f.Sections {
		entry := table[i*elf64.EntrySize:]
		if s.InFile() {
			le.PutUint64(entry[elf64.EntryOffset:], moved(s.Offset))
		}
		if replacement, ok := contents[i]; ok {
			le.PutUint64(entry[elf64.EntryLength:], uint64(replacement.Size()))
			splices = append(splices, splice{s.Offset, s.Offset + s.Size, replacement})
		}
	}
	slices.SortFunc(splices, func(a, b splice) int { return cmp.Compare(a.from, b.from) })
	var pieces []scratch.Blob
	at := int64(0)
	for _, s := range splices {
		pieces, at = append(pieces, slice(data, at, s.from), s.with), s.to
	}
	return scratch.Join(append(pieces, slice(data, at, data.Size()))...), nil
}

func (o Opener) openELF(data scratch.Blob) ([]Part, error) {
	f := elf64.Parse(o.Version, data, data.Size())
	if f == nil || !f.Regular {
		return nil, ErrUnsuitable
	}
	s := o.newStreams()
	var frame []byte
	bounds := map[int][2]int64{} // of each section in s.text
	for i := range f.Sections {
		section := &f.Sections[i]
		header, err := zlibHeader(data, section)
		if err != nil {
			return nil, err
		} else if header == nil {
			continue
		}
		end := section.Offset + section.Size - adlerSize
		stream, sum, before := slice(data, section.Offset+int64(len(header)), end), adler32.New(), s.text.Size()
		n, err1 := s.unpack(stream, sum)
		trailer, err2 := readRange(data, end, end+adlerSize, adlerSize)
		if err := errors.Join(err1, err2); err != nil {
			return nil, err
		} else if n != stream.Size() || s.text.Size() == before {
			return nil, ErrUnsuitable
		}
		bounds[i] = [2]int64{before, s.text.Size()}
		toggleSize(header, s.text.Size()-before)
		toggleAdler(trailer, sum.Sum32())
		frame = appendField(binary.AppendUvarint(frame, uint64(i)), append(header, trailer...))
	}
	parts, err := s.withFrame(frame)
	if err != nil {
		return nil, err
	} else if len(bounds) == 0 {
		return nil, ErrUnsuitable
	}
	contents := map[int]scratch.Blob{}
	for i, b := range bounds {
		contents[i] = slice(parts[TextPart].Data, b[0], b[1])
	}
	parts[TextPart].Data, err = replaceSections(data, f, contents)
	return parts, err
}

func closeELF(w io.Writer, store *scratch.Store, v version.Number, parts []scratch.Blob) error {
	text, recipe, frame := parts[TextPart], buffered(parts[RecipePart]), buffered(parts[FramePart])
	f := elf64.Parse(v, text, text.Size())
	if f == nil || !f.Regular {
		return ErrUnsuitable
	}
	contents := map[int]scratch.Blob{}
	for {
		if _, err := frame.Peek(1); err == io.EOF {
			break
		}
		i, err1 := readNumber(frame, int64(len(f.Sections)-1))
		around, err2 := readField(frame)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		section := f.Sections[i]
		if !section.InFile() || len(around) < 12+adlerSize || contents[int(i)] != nil {
			return ErrUnsuitable
		}
		stream, sum := store.NewWriter(), adler32.New()
		err1 = deflate.Pack(stream, io.TeeReader(slice(text, section.Offset, section.Offset+section.Size), sum), section.Size, recipe)
		packed, err2 := stream.Blob()
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		header, trailer := around[:len(around)-adlerSize], around[len(around)-adlerSize:]
		toggleSize(header, section.Size)
		toggleAdler(trailer, sum.Sum32())
		contents[int(i)] = scratch.Join(bytes.NewReader(header), packed, bytes.NewReader(trailer))
	}
	file, err := replaceSections(text, f, contents)
	if err != nil {
		return err
	}
	return scratch.Copy(w, file)
}
