// Package container takes archives and compressed files apart, and puts them
// back together bit for bit.
//
// Each format yields its members and a skeleton that holds the rest. Whatever
// follows from the members (sizes, offsets, checksums) is XORed out of the
// skeleton, so it changes no more than it must, and a file with a wrong
// checksum still comes back as it was.
//
// Open may refuse anything, since the file then travels as it is. What Close
// writes is part of the patch format, and may change only under a new version.Number.
package container

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"path"

	"lodestar/internal/content/patch/bitcode"
	"lodestar/internal/content/patch/bzip2"
	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

var le = binary.LittleEndian

// Format is a kind of container. The numbers are part of the patch format.
type Format uint8

// The formats.
const (
	None    Format = iota
	Deflate        // a bare stream, as in a zip
	Gzip
	Zip
	Tar
	ELF // with compressed debugging sections
	// Recoded is xz, zstd, bzip2 or squashfs.
	Recoded
	// Carved is a .deb, an RPM, a cpio archive, an AppImage, a Linux kernel, an ext2, ext3 or ext4 file system, or a partitioned disk.
	Carved
	// Embedded is an ELF file with zlib or gzip streams among its constants.
	Embedded
	Bitcode // LLVM's
	// Solid is a zip whose small members are one part. Sniff calls it a Zip.
	Solid
)

// Last is the highest Format that a version of patch may hold.
func Last(v version.Number) Format {
	switch {
	case v < version.Second:
		return ELF
	case v < version.Fourth:
		return Bitcode
	}
	return Solid
}

// The parts of every format that holds compressed streams start with these.
const (
	TextPart   = 0
	RecipePart = 1
	FramePart  = 2
)

// HasRecipe reports whether a format's parts include a RecipePart.
func (f Format) HasRecipe() bool { return f == Deflate || f == Gzip || f == ELF || f == Recoded }

// ErrUnsuitable is returned for data that is not of a format, or could not be put back together.
var ErrUnsuitable = errors.New("not a container that can be rebuilt")

// Part is one part of a container.
type Part struct {
	// Name is a member's path. Other parts' names start with a colon.
	Name string
	Data scratch.Blob
	// Deflated marks a bare deflate stream.
	Deflated bool
	// Trace has the tokens of a Recoded container, in its TextPart.
	Trace *lz.Trace
}

// SniffSize is how much of a file Sniff needs.
const SniffSize = 2048

// Sniff guesses a file's format from its name and first bytes.
func Sniff(v version.Number, name string, head []byte) Format {
	switch r := record(head); {
	case v >= version.Second && name == restName:
		return None // it may start as its container did
	case bytes.HasPrefix(head, gzipMagic):
		return Gzip
	case bytes.HasPrefix(head, []byte(localMagic)):
		return Zip
	case elf64.Is(head) && (v < version.Second || !isAppImage(r)):
		return ELF
	case len(head) >= tarBlock && string(head[257:262]) == "ustar":
		return Tar
	case v < version.Second:
	case r.has(0, xzMagic), r.has(0, zstdMagic), isSkippableFrame(r), bzip2.Is(head), r.has(0, squashfsMagic):
		return Recoded
	case r.has(0, bitcode.Magic):
		return Bitcode
	case carverOf(head) != nil:
		return Carved
	}
	switch path.Ext(name) {
	case ".jar", ".war", ".jmod", ".pex", ".pyz": // zips that may follow a launcher
		return Zip
	}
	return None
}

// Opener takes containers apart.
type Opener struct {
	Version version.Number
	Store   *scratch.Store
	// Limit bounds the inflated size.
	Limit int64
	// NoRecipes leaves RecipePart empty, which is much faster.
	NoRecipes bool
	Room      Room
}

// Open returns the parts of data. Some are views of it.
func (o Opener) Open(f Format, data scratch.Blob) (parts []Part, err error) {
	switch f {
	case Deflate:
		parts, err = o.openDeflate(data)
	case Gzip:
		parts, err = o.openGzip(data)
	case Zip:
		parts, err = o.openZip(data, sumAll)
	case Solid:
		parts, err = o.openSolid(data)
	case Tar:
		parts, err = o.openTar(data)
	case ELF:
		parts, err = o.openELF(data)
	case Recoded:
		parts, err = o.openRecoded(data)
	case Embedded:
		parts, err = o.openEmbedded(data)
	case Bitcode:
		parts, err = o.openBitcode(data)
	case Carved:
		parts, err = o.openCarved(data)
	default:
		err = ErrUnsuitable
	}
	return parts, classify(err)
}

// Closer puts containers together.
type Closer struct {
	Version version.Number
	Store   *scratch.Store
	// Tokens is for a Recoded container.
	Tokens lz.Options
}

// Close writes the container that Open took these parts from. A Recoded one needs the recipe that Recode gave.
func (c Closer) Close(ctx context.Context, w io.Writer, f Format, parts []scratch.Blob) error {
	err := ErrUnsuitable
	switch {
	case f == Deflate && len(parts) == 2:
		err = deflate.Pack(w, scratch.Reader(parts[TextPart]), parts[TextPart].Size(), buffered(parts[RecipePart]))
	case f == Gzip && len(parts) == 3:
		err = closeGzip(w, parts)
	case f == Zip && len(parts) >= 1:
		err = closeZip(w, buffered(parts[0]), len(parts)-1, func(entries []zipEntry) error {
			for i := range entries {
				entries[i].data = parts[1+i]
			}
			return sumAll(entries)
		})
	case f == Solid && len(parts) >= solidParts:
		err = c.closeSolid(ctx, w, parts)
	case f == Tar && len(parts) >= 2:
		err = closeTar(w, buffered(parts[0]), parts[1:])
	case f == ELF && len(parts) == 3:
		err = closeELF(w, c.Store, c.Version, parts)
	case f == Recoded && len(parts) >= 3:
		err = c.closeRecoded(ctx, w, parts)
	case f == Embedded && len(parts) >= 2:
		err = closeEmbedded(w, parts)
	case f == Bitcode && len(parts) == 1:
		err = closeBitcode(w, parts[0])
	case f == Carved && len(parts) >= 2:
		err = closeCarved(w, parts)
	}
	return classify(err)
}

// Reason tells a user why a container is unsuitable, or is "" if nothing more is known.
func Reason(err error) string {
	if refusal, ok := errors.AsType[lz.Refusal](err); ok {
		return string(refusal)
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "it is cut short"
	}
	return ""
}

// classify tells bad data from a bad disk.
func classify(err error) error {
	if _, refused := errors.AsType[lz.Refusal](err); refused {
		return errors.Join(ErrUnsuitable, err)
	}
	for _, bad := range []error{deflate.ErrStream, deflate.ErrRecipe, lz.ErrRecipe, bitcode.ErrStream, io.EOF, io.ErrUnexpectedEOF} {
		if errors.Is(err, bad) {
			return errors.Join(ErrUnsuitable, err)
		}
	}
	return err
}

func buffered(b scratch.Blob) *bufio.Reader {
	return bufio.NewReaderSize(scratch.Reader(b), int(min(b.Size(), 32<<10)))
}

func slice(b scratch.Blob, from, to int64) *io.SectionReader {
	return io.NewSectionReader(b, from, to-from)
}

// readRange fails for a range outside b, or one longer than most.
func readRange(b scratch.Blob, from, to, most int64) ([]byte, error) {
	if from < 0 || to < from || to > b.Size() || to-from > most {
		return nil, ErrUnsuitable
	}
	data := make([]byte, to-from)
	_, err := io.ReadFull(slice(b, from, to), data)
	return data, err
}

func appendField(out, field []byte) []byte {
	return append(binary.AppendUvarint(out, uint64(len(field))), field...)
}

// maxField bounds a stretch of a skeleton that is held in memory.
const maxField = 1 << 20

func readField(r *bufio.Reader) ([]byte, error) {
	n, err := readNumber(r, maxField)
	if err != nil {
		return nil, err
	}
	field := make([]byte, n)
	_, err = io.ReadFull(r, field)
	return field, err
}

func readNumber(r *bufio.Reader, most int64) (int64, error) {
	n, err := binary.ReadUvarint(r)
	if err != nil || n > uint64(most) {
		return 0, errors.Join(ErrUnsuitable, err)
	}
	return int64(n), nil
}

func xor32(b []byte, v uint32) { le.PutUint32(b, le.Uint32(b)^v) }

// streams collects the text and the recipes of a container's deflate streams.
type streams struct {
	Opener
	text, recipe *scratch.Writer
}

func (o Opener) newStreams() streams { return streams{o, o.Store.NewWriter(), o.Store.NewWriter()} }

// unpack takes the stream at the start of r, showing its text to sum, and returns its length.
func (s streams) unpack(r io.Reader, sum io.Writer) (int64, error) {
	var recipe io.Writer
	if !s.NoRecipes {
		recipe = s.recipe
	}
	return deflate.Unpack(io.MultiWriter(s.text, sum), recipe, r, s.Limit-s.text.Size())
}

func (s streams) parts() ([]Part, error) {
	text, err1 := s.text.Blob()
	recipe, err2 := s.recipe.Blob()
	return []Part{TextPart: {Name: ":text", Data: text}, RecipePart: {Name: ":recipe", Data: recipe}}, errors.Join(err1, err2)
}

// withFrame adds the part that holds what surrounds the streams.
func (s streams) withFrame(frame []byte) ([]Part, error) {
	parts, err1 := s.parts()
	kept, err2 := s.Store.Keep(frame)
	return append(parts, Part{Name: ":frame", Data: kept}), errors.Join(err1, err2)
}

func (o Opener) openDeflate(data scratch.Blob) ([]Part, error) {
	s := o.newStreams()
	if n, err := s.unpack(scratch.Reader(data), io.Discard); err != nil {
		return nil, err
	} else if n != data.Size() {
		return nil, ErrUnsuitable
	}
	return s.parts()
}
