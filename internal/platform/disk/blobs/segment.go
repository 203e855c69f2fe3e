package blobs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"lodestar/internal/platform/disk/files"
)

// A segment is two files. Its data file holds blobs end to end, with holes
// where they were deleted. Its key file is a log, so a start reads no blob:
//
//	crc(4) offset(4) size(4) blobCRC(4) len(key)(2) key
//
// A row whose size is `deleted` cancels the row with its offset. A blob's row
// is written only once the blob is durable.
const (
	rowHeader   = 18
	deleted     = 1<<32 - 1
	maxKey      = 1024
	segmentSize = 64 << 20
	// segmentBlobs bounds the key file of a segment with few survivors.
	segmentBlobs = 16 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// segment's fields are guarded by Store.mu, but for logSize, which is the flusher's.
type segment struct {
	lane       *lane
	data, keys *os.File
	size       int64
	logSize    int64
	// flushed is how much of data the flusher has taken on.
	flushed int64
	// draining is set once the disk is behind. The segment then takes no more blobs, which its fsync would write unpaced.
	draining bool
	// written counts every blob ever put here, and live those that remain.
	written, live int
	// users counts the live blobs that touch each block.
	users []uint16
	// rows wait for the next flush, which first syncs the data if fresh.
	rows  []byte
	fresh []string
}

type extent struct{ offset, size, crc uint32 }

// blocks gives an empty blob a byte, so that offsets are distinct.
func (e extent) blocks() (first, last int) {
	return int(e.offset / files.Block), int((e.offset + max(e.size, 1) - 1) / files.Block)
}

func (e extent) end() int64 { return int64(e.offset) + int64(max(e.size, 1)) }

func openSegment(l *lane, number int) (*segment, error) {
	name := filepath.Join(l.store.dir, fmt.Sprintf("%08d", number))
	keys, err := os.OpenFile(name+".keys", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	data, err := os.OpenFile(name+".data", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, errors.Join(err, keys.Close())
	}
	return &segment{lane: l, data: data, keys: keys}, nil
}

func (g *segment) close() error { return errors.Join(g.data.Close(), g.keys.Close()) }

func (g *segment) remove() {
	_ = g.close()
	_ = os.Remove(g.keys.Name())
	_ = os.Remove(g.data.Name())
}

func (g *segment) add(e extent) {
	first, last := e.blocks()
	if last >= len(g.users) {
		g.users = append(g.users, make([]uint16, last+1-len(g.users))...)
	}
	for block := first; block <= last; block++ {
		g.users[block]++
	}
	g.live++
}

// subtract returns the bytes that no other blob shares a block with.
func (g *segment) subtract(e extent) (from, to int64) {
	first, last := e.blocks()
	for block := first; block <= last; block++ {
		g.users[block]--
	}
	g.live--
	if g.users[first] > 0 {
		first++
	}
	if g.users[last] > 0 {
		last--
	}
	return int64(first) * files.Block, int64(last+1) * files.Block
}

// freeUnused frees what a crash left of deleted and unsynced blobs.
func (g *segment) freeUnused() {
	for from := 0; from < len(g.users); from++ {
		to := from
		for to < len(g.users) && g.users[to] == 0 {
			to++
		}
		files.Free(g.data, int64(from)*files.Block, int64(to)*files.Block)
		from = to
	}
	files.Free(g.data, int64(len(g.users))*files.Block, 2*segmentSize)
}

type row struct {
	key string
	extent
}

func appendRow(out []byte, r row) []byte {
	start := len(out)
	for _, field := range [...]uint32{0, r.offset, r.size, r.crc} {
		out = binary.LittleEndian.AppendUint32(out, field)
	}
	out = append(binary.LittleEndian.AppendUint16(out, uint16(len(r.key))), r.key...)
	binary.LittleEndian.PutUint32(out[start:], crc32.Checksum(out[start+4:], castagnoli))
	return out
}

// parseLog returns the rows that no other cancels, passing over damage.
func parseLog(log []byte) []row {
	text := string(log) // Keys share one allocation.
	rows := make([]row, 0, len(log)/(2*rowHeader))
	cancelled := map[uint32]bool{}
	for at := 0; at+rowHeader <= len(log); {
		field := func(i int) uint32 { return binary.LittleEndian.Uint32(log[at+4*i:]) }
		keyLen := int(binary.LittleEndian.Uint16(log[at+16:]))
		end := at + rowHeader + keyLen
		if keyLen > maxKey || end > len(log) || crc32.Checksum(log[at+4:end], castagnoli) != field(0) {
			at++
			continue
		}
		if e := (extent{field(1), field(2), field(3)}); e.size == deleted {
			cancelled[e.offset] = true
		} else if e.offset < segmentSize && e.size <= segmentSize {
			rows = append(rows, row{text[at+rowHeader : end], e})
		}
		at = end
	}
	kept := rows[:0]
	for _, r := range rows {
		if !cancelled[r.offset] {
			kept = append(kept, r)
		}
	}
	return kept
}
