package container

import (
	"bufio"
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cores"
)

// A zip's parts are its skeleton and each entry's data, still compressed. The skeleton is:
//
//	origin                    where the archive's offsets count from
//	for each entry            fields: what precedes it, its central record, its local header, its descriptor
//	two more fields           what precedes the central directory, and what follows it

const (
	localMagic, centralMagic, endMagic = "PK\x03\x04", "PK\x01\x02", "PK\x05\x06"
	descriptorMagic, locatorMagic      = "PK\x07\x08", "PK\x06\x07"

	localSize, centralSize, endSize, descriptorSize = 30, 46, 22, 16

	// Places in a central record. The 24 bytes from centralShared on are also at localShared in a local header.
	centralShared, centralFlags, centralMethod, centralSums, centralOffset = 6, 8, 10, 16, 42
	localShared, localSums, sharedSize, sumsSize                           = 4, 14, 24, 12

	maxDirectory = 32 << 20
)

// zipEntry holds the bytes around an entry's data.
type zipEntry struct {
	gap, central, local, descriptor []byte
	data                            scratch.Blob
	// sums is the CRC and the two sizes, as computed from data.
	sums [sumsSize]byte
}

func (e *zipEntry) name() []byte {
	return e.central[centralSize:][:min(int(le.Uint16(e.central[28:])), len(e.central)-centralSize)]
}

func (e *zipEntry) deflated() bool { return le.Uint16(e.central[centralMethod:]) == 8 }

// toggleCopies XORs the local header and the descriptor with what they repeat of the true central record.
func (e *zipEntry) toggleCopies() {
	const hasDescriptor = 8
	expected := slices.Concat([]byte(localMagic), e.central[centralShared:][:sharedSize], []byte{0, 0}, e.name())
	if e.central[centralFlags]&hasDescriptor != 0 {
		clear(expected[localSums:][:sumsSize])
	}
	subtle.XORBytes(e.local, e.local, expected)
	subtle.XORBytes(e.descriptor, e.descriptor, slices.Concat([]byte(descriptorMagic), e.central[centralSums:][:sumsSize]))
}

// toggleCentral XORs the central record with what follows from the data and its place.
func (e *zipEntry) toggleCentral(offset int64) {
	subtle.XORBytes(e.central[centralSums:], e.central[centralSums:], e.sums[:])
	xor32(e.central[centralOffset:], uint32(offset))
}

// sumAll computes the entries' sums.
func sumAll(entries []zipEntry) error {
	return eachBatch(len(entries), 64, func(from, to int) error {
		for i := from; i < to; i++ {
			if err := entries[i].sum(); err != nil {
				return err
			}
		}
		return nil
	})
}

// eachBatch shares out a count of entries among the cores.
func eachBatch(count, size int, visit func(from, to int) error) error {
	var group errgroup.Group
	group.SetLimit(cores.Count())
	for from := 0; from < count; from += size {
		group.Go(offheap.Guarded(func() error { return visit(from, min(from+size, count)) }))
	}
	return group.Wait()
}

// sum computes the entry's sums. Those of data that will not inflate stay zero.
func (e *zipEntry) sum() (err error) {
	const maxRatio = 256
	sum := crc32.NewIEEE()
	text := &countingWriter{w: sum}
	if e.deflated() {
		_, err = deflate.Unpack(text, nil, scratch.Reader(e.data), maxRatio*e.data.Size())
	} else {
		err = scratch.Copy(text, e.data)
	}
	if errors.Is(err, deflate.ErrStream) {
		return nil
	}
	e.setSums(sum.Sum32(), e.data.Size(), text.n)
	return err
}

func (e *zipEntry) setSums(crc uint32, packed, size int64) {
	le.PutUint32(e.sums[0:], crc)
	le.PutUint32(e.sums[4:], uint32(packed))
	le.PutUint32(e.sums[8:], uint32(size))
}

type countingWriter struct {
	w io.Writer
	n int64
}

func (c *countingWriter) Write(p []byte) (int, error) {
	c.n += int64(len(p))
	return c.w.Write(p)
}

// findDirectory returns the bounds of the central directory, and where offsets count from.
func findDirectory(v version.Number, data scratch.Blob) (start, end, origin int64, err error) {
	const maxTail, locatorSize, zip64Size = endSize + 1<<16, 20, 76
	tailAt := max(data.Size()-maxTail, 0)
	tail, err := readRange(data, tailAt, data.Size(), maxTail)
	i := bytes.LastIndex(tail, []byte(endMagic))
	if err != nil || i < 0 || i+endSize > len(tail) {
		return 0, 0, 0, errors.Join(ErrUnsuitable, err)
	}
	end = tailAt + int64(i)
	size, offset := int64(le.Uint32(tail[i+12:])), int64(le.Uint32(tail[i+16:]))
	if i >= zip64Size && bytes.HasPrefix(tail[i-locatorSize:], []byte(locatorMagic)) {
		end -= zip64Size
		size, offset = int64(le.Uint32(tail[i-zip64Size+40:])), int64(le.Uint32(tail[i-zip64Size+48:]))
		if v >= version.Second {
			offset = int64(record(tail).uint64(i - zip64Size + 48))
		}
	}
	origin = end - size - offset
	if origin < 0 {
		return 0, 0, 0, ErrUnsuitable
	}
	return end - size, end, origin, nil
}

// place returns the offset and the size of an entry. Those that do not fit in 32 bits, and with some writers all, are in a zip64 field.
func (e *zipEntry) place(v version.Number) (offset, size int64) {
	const zip64Field, elsewhere = 1, 1<<32 - 1
	central := record(e.central)
	extra := record(central.text(centralSize+central.uint16(28), central.uint16(30)))
	for len(extra) > 0 && extra.uint16(0) != zip64Field {
		extra = extra.from(4 + extra.uint16(2))
	}
	values := [...]int{central.uint32(centralSums + 8), central.uint32(centralSums + 4), central.uint32(centralOffset)}
	for i, value := range values {
		if value == elsewhere && v >= version.Second {
			values[i], extra = extra.uint64(4), extra.from(8)
		}
	}
	return int64(values[2]), int64(values[1])
}

// read fills in the entry whose central record is e.central. The one before it ended at at.
func (e *zipEntry) read(v version.Number, data scratch.Blob, at, origin int64) (end int64, err error) {
	offset, size := e.place(v)
	localAt := origin + offset
	if e.gap, err = readRange(data, at, localAt, maxField); err != nil {
		return 0, err
	}
	if e.local, err = readRange(data, localAt, localAt+localSize, localSize); err != nil {
		return 0, err
	}
	dataAt := localAt + localSize + int64(le.Uint16(e.local[26:])) + int64(le.Uint16(e.local[28:]))
	if e.local, err = readRange(data, localAt, dataAt, maxField); err != nil {
		return 0, err
	}
	end = dataAt + size
	e.data = slice(data, dataAt, end)
	if e.descriptor, err = readRange(data, end, end+descriptorSize, descriptorSize); !bytes.HasPrefix(e.descriptor, []byte(descriptorMagic)) {
		e.descriptor = nil
	}
	return end + int64(len(e.descriptor)), err
}

// toggleEnd XORs the directory's size and offset in the end record, if that is what the tail starts with.
func toggleEnd(tail []byte, size, offset int64) {
	if len(tail) >= endSize && bytes.HasPrefix(tail, []byte(endMagic)) {
		xor32(tail[12:], uint32(size))
		xor32(tail[16:], uint32(offset))
	}
}

// openZip leaves it to sum to fill in the entries' sums.
func (o Opener) openZip(data scratch.Blob, sum func([]zipEntry) error) ([]Part, error) {
	start, end, origin, err := findDirectory(o.Version, data)
	if err != nil {
		return nil, err
	}
	if err := o.Room.ask(perDirectoryByte * min(end-start, maxDirectory)); err != nil {
		return nil, err
	}
	directory, err := readRange(data, start, end, maxDirectory)
	if err != nil {
		return nil, err
	}
	// Growing these would take as much memory again.
	count := min(bytes.Count(directory, []byte(centralMagic)), len(directory)/centralSize)
	entries, offsets := make([]zipEntry, 0, count), make([]int64, 0, count)
	at, held := int64(0), 0
	for len(directory) > 0 {
		if len(directory) < centralSize || !bytes.HasPrefix(directory, []byte(centralMagic)) || held > 2*maxDirectory {
			return nil, ErrUnsuitable
		}
		n := min(centralSize+int(le.Uint16(directory[28:]))+int(le.Uint16(directory[30:]))+int(le.Uint16(directory[32:])), len(directory))
		e := zipEntry{central: directory[:n]}
		next, err := e.read(o.Version, data, at, origin)
		if err != nil {
			return nil, err
		}
		entries, offsets = append(entries, e), append(offsets, at+int64(len(e.gap))-origin)
		at, directory, held = next, directory[n:], held+len(e.gap)+len(e.local)+n
	}
	gap, err1 := readRange(data, at, start, maxField)
	tail, err2 := readRange(data, end, data.Size(), maxField)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	if err := sum(entries); err != nil {
		return nil, err
	}

	skeleton := binary.AppendUvarint(make([]byte, 0, held+len(entries)*(descriptorSize+8)+len(gap)+len(tail)+32), uint64(origin))
	parts := append(make([]Part, 0, 1+len(entries)), Part{Name: ":skeleton"})
	for i := range entries {
		e := &entries[i]
		parts = append(parts, Part{Name: string(e.name()), Data: e.data, Deflated: e.deflated()})
		e.toggleCopies()
		e.toggleCentral(offsets[i])
		for _, field := range [][]byte{e.gap, e.central, e.local, e.descriptor} {
			skeleton = appendField(skeleton, field)
		}
	}
	toggleEnd(tail, end-start, start-origin)
	parts[0].Data, err = o.Store.Keep(appendField(appendField(skeleton, gap), tail))
	return parts, err
}

// closeZip leaves it to fill to give the entries their data and their sums.
func closeZip(out io.Writer, skeleton *bufio.Reader, count int, fill func([]zipEntry) error) error {
	origin, err := readNumber(skeleton, 1<<40)
	if err != nil {
		return err
	}
	entries, held := make([]zipEntry, count), 0
	for i := range entries {
		e := &entries[i]
		for _, field := range []*[]byte{&e.gap, &e.central, &e.local, &e.descriptor} {
			if *field, err = readField(skeleton); err != nil {
				return err
			}
			held += len(*field)
		}
		if len(e.central) < centralSize || held > 4*maxDirectory {
			return ErrUnsuitable
		}
	}
	gap, err1 := readField(skeleton)
	tail, err2 := readField(skeleton)
	if err := errors.Join(err1, err2); err != nil {
		return err
	} else if err := fill(entries); err != nil {
		return err
	}

	w := &countingWriter{w: out}
	var directory []byte
	for i := range entries {
		e := &entries[i]
		e.toggleCentral(w.n + int64(len(e.gap)) - origin)
		e.toggleCopies()
		directory = append(directory, e.central...)
		if err := scratch.Copy(w, scratch.Join(bytes.NewReader(e.gap), bytes.NewReader(e.local), e.data, bytes.NewReader(e.descriptor))); err != nil {
			return err
		}
	}
	toggleEnd(tail, int64(len(directory)), w.n+int64(len(gap))-origin)
	_, err = w.Write(slices.Concat(gap, directory, tail))
	return err
}
