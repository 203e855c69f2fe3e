package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// A pack is a run of records, with holes where chunks were collected, and perhaps zeros at its end:
//
//	"LSC1" size(4) sum(32) bytes
//
// Its index only saves reading it at start. One exists only while all that it
// lists is durable and believed good:
//
//	{offset(4) size(4) sum(32)}... crc32(4)
const (
	recordMagic = "LSC1"
	headerSize  = len(recordMagic) + 4 + len(digest.Sum{})
	indexRow    = 8 + len(digest.Sum{})
	packSize    = 64 << 20
	// packRecords bounds what is remembered of a pack until it is sealed.
	packRecords = 64 << 10
)

type pack struct {
	path string
	file *os.File
	// size, records and synced are guarded by Store.writing. records is kept
	// only until the pack is sealed, and its first synced are durable.
	size    int64
	records []record
	synced  int
	// open is set while it takes records, and busy while a Put writes one without the lock.
	// failures counts the times that the disk has lost bytes of it. Store.writing guards these too.
	open, busy bool
	failures   int
	// written is how much has been sent to the disk. It is changed under Store.sealing too.
	written int64
	// live counts the pack's chunks in the index, and is guarded by Store.mu.
	live int
}

// growing packs cannot be sealed.
func (p *pack) growing() bool { return p.open || p.busy }

type record struct {
	chunk  release.Chunk
	offset uint32
}

func (r record) end() int64 { return int64(r.offset) + int64(headerSize) + int64(r.chunk.Size) }

func packName(number int) string { return fmt.Sprintf("%08d.pack", number) }

func (p *pack) indexPath() string { return p.path + ".index" }

func appendRecord(out []byte, chunk release.Chunk, data []byte) []byte {
	out = binary.LittleEndian.AppendUint32(append(out, recordMagic...), chunk.Size)
	return append(append(out, chunk.Sum[:]...), data...)
}

const (
	// From strideFrom on, a pack's file grows by whole strides. The kernel then caches it in pages of that size,
	// which takes two thirds of the time that records of odd lengths do. Larger ones were slower.
	stride, strideFrom = 256 << 10, 4 << 20
)

// recordBuffer has room for a record, and the zeros up to the end of its stride.
type recordBuffer [headerSize + release.MaxChunk + stride]byte

// extend writes a record, which lies in a recordBuffer, after the last. The caller has made the pack busy.
func (p *pack) extend(record []byte) error {
	end := p.size + int64(len(record))
	if p.size >= strideFrom && end < packSize && end/stride > p.size/stride {
		padded := record[:len(record)+int(stride-end%stride)]
		clear(padded[len(record):])
		if _, err := p.file.WriteAt(padded, p.size); err == nil {
			return nil
		} // A disk that is nearly full may still take the record alone.
	}
	_, err := p.file.WriteAt(record, p.size)
	return err
}

// load returns the pack's chunks, all of them durable.
func (p *pack) load() ([]record, error) {
	if index, err := os.ReadFile(p.indexPath()); err == nil {
		if records, ok := parseIndex(index); ok {
			return records, nil
		}
	}
	// A killed process leaves bytes that can be read but are not on disk yet.
	if err := p.file.Sync(); err != nil {
		return nil, err
	}
	records, err := scan(p.file)
	if err == nil {
		p.writeIndex(records)
	}
	return records, err
}

// scan finds every good record, passing over holes, torn writes and damage.
func scan(pack io.Reader) ([]record, error) {
	const longest = headerSize + release.MaxChunk
	var records []record
	in := bufio.NewReaderSize(pack, 8*longest)
	for offset := 0; ; {
		window, err := in.Peek(longest)
		if err != nil && err != io.EOF {
			return nil, err
		}
		if len(window) <= headerSize {
			return records, nil
		}
		skip := len(window) - len(recordMagic)
		if chunk, ok := parseRecord(window); ok {
			records = append(records, record{chunk, uint32(offset)})
			skip = headerSize + int(chunk.Size)
		} else if next := bytes.Index(window[1:], []byte(recordMagic)); next >= 0 {
			skip = 1 + next
		}
		offset += skip
		_, _ = in.Discard(skip)
	}
}

func parseRecord(data []byte) (chunk release.Chunk, ok bool) {
	chunk.Size = binary.LittleEndian.Uint32(data[len(recordMagic):])
	copy(chunk.Sum[:], data[len(recordMagic)+4:])
	if !bytes.HasPrefix(data, []byte(recordMagic)) || int(chunk.Size) > len(data)-headerSize {
		return chunk, false
	}
	return chunk, release.ChunkOf(data[headerSize:][:chunk.Size]) == chunk
}

func parseIndex(index []byte) ([]record, bool) {
	rows := len(index) - 4
	if rows <= 0 || rows%indexRow != 0 || crc32.ChecksumIEEE(index[:rows]) != binary.LittleEndian.Uint32(index[rows:]) {
		return nil, false
	}
	records := make([]record, rows/indexRow)
	for i := range records {
		row := index[i*indexRow:]
		records[i].offset = binary.LittleEndian.Uint32(row)
		records[i].chunk.Size = binary.LittleEndian.Uint32(row[4:])
		copy(records[i].chunk.Sum[:], row[8:])
	}
	return records, true
}

// writeIndex may fail or be torn by a crash: the next start then scans the pack.
func (p *pack) writeIndex(records []record) {
	index := make([]byte, 0, len(records)*indexRow+4)
	for _, r := range records {
		index = binary.LittleEndian.AppendUint32(index, r.offset)
		index = binary.LittleEndian.AppendUint32(index, r.chunk.Size)
		index = append(index, r.chunk.Sum[:]...)
	}
	_ = os.WriteFile(p.indexPath(), binary.LittleEndian.AppendUint32(index, crc32.ChecksumIEEE(index)), 0o600)
}

// dropIndexes must succeed before a listed chunk is destroyed, or a restart
// would believe in it.
func dropIndexes(packs ...*pack) error {
	for _, p := range packs {
		if err := os.Remove(p.indexPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return files.SyncDir(filepath.Dir(packs[0].path))
}
