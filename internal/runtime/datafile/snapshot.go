package datafile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/klauspost/compress/gzip"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

const (
	// stillness is how long after it was read a file must stay unchanged, so that
	// a writer's short pause is not taken for its end.
	stillness = 250 * time.Millisecond
	patience  = 5 * time.Second
	// abandoned is how long a snapshot stays after its last use. A machine that
	// was down when its fetch ended is never told.
	abandoned = 30 * 24 * time.Hour
)

// A snapshot is the file APP/REQUEST: a header, and then the gzipped bytes.
type header struct {
	Format                    uint8
	Modified, Size, PackedLen int64
	Sum, PackedSum            digest.Sum
}

// A snapshot of the start of a growing file has growingFormat, with the same layout.
const snapshotFormat, growingFormat = 1, 2

var headerSize = int64(binary.Size(header{}))

func (h header) file() message.File {
	parts := (h.PackedLen + message.PartSize - 1) / message.PartSize
	return message.File{Modified: h.Modified, Size: h.Size, Sum: h.Sum, Packed: h.PackedSum.Short(), Parts: int(parts), Growing: h.Format == growingFormat}
}

func (d *Dir) snapshotPath(request uint64, app string) string {
	return filepath.Join(d.snapshots, app, strconv.FormatUint(request, 10))
}

// Snapshot gzips a file as it was at one moment, unless the request has a snapshot.
func (d *Dir) Snapshot(request uint64, app, path string) (message.File, error) {
	d.taking.Lock()
	defer d.taking.Unlock()
	if described, _, err := d.Part(request, app, 0); err == nil {
		return described, nil
	}
	d.sweep()
	// A dump that is being written is better taken whole, so growth is borne only by the last attempt.
	for began, last := time.Now(), false; !last; {
		last = time.Since(began) >= patience
		described, taken, err := d.take(d.snapshotPath(request, app), app, path, last)
		if taken || err != nil {
			return described, cause(err)
		}
	}
	return message.File{}, errors.New("it kept being rewritten while it was read; fetch a copy that is not being written")
}

// take makes no snapshot of a file that changes meanwhile, unless it may grow and has only been appended to.
func (d *Dir) take(target, app, path string, mayGrow bool) (described message.File, taken bool, _ error) {
	file, before, err := d.open(app, path)
	if err != nil {
		return described, false, err
	}
	defer file.Close()
	if before.Size() > message.MaxFile {
		return described, false, errTooLarge
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
		return described, false, err
	}
	draft, err := files.NewDraft(filepath.Dir(target))
	if err != nil {
		return described, false, err
	}
	defer draft.Discard()
	h, err := pack(draft.File, io.LimitReader(file, before.Size()))
	if err != nil {
		return described, false, err
	}
	time.Sleep(stillness)
	again := sha256.New() // writes through a mapping may leave the time as it was
	if _, err := io.Copy(again, io.NewSectionReader(file, 0, h.Size)); err != nil || digest.Sum(again.Sum(nil)) != h.Sum {
		return described, false, err
	}
	after, err := file.Stat()
	if err != nil {
		return described, false, err
	}
	still := h.Size == after.Size() && before.ModTime().Equal(after.ModTime())
	if appended := mayGrow && after.Size() > h.Size; !still && !appended {
		return described, false, nil
	}
	h.Modified = before.ModTime().UnixNano()
	if !still {
		h.Format = growingFormat
	}
	if err := binary.Write(io.NewOffsetWriter(draft, 0), binary.BigEndian, h); err != nil {
		return described, false, err
	}
	return h.file(), true, draft.Commit(filepath.Base(target))
}

// pack leaves room for the header.
func pack(to *os.File, from io.Reader) (h header, err error) {
	out, sum, packedSum := io.NewOffsetWriter(to, headerSize), sha256.New(), sha256.New()
	packer := gzip.NewWriter(io.MultiWriter(out, packedSum))
	if h.Size, err = io.Copy(io.MultiWriter(packer, sum), from); err != nil {
		return h, err
	}
	if err = packer.Close(); err != nil {
		return h, err
	}
	h.Format, h.Sum, h.PackedSum = snapshotFormat, digest.Sum(sum.Sum(nil)), digest.Sum(packedSum.Sum(nil))
	h.PackedLen, err = out.Seek(0, io.SeekCurrent)
	return h, err
}

var errNoSnapshot = errors.New("its snapshot is gone or damaged")

// Part reads one of a snapshot's.
func (d *Dir) Part(request uint64, app string, index int) (message.File, []byte, error) {
	file, err := os.Open(d.snapshotPath(request, app))
	if err != nil {
		return message.File{}, nil, errNoSnapshot
	}
	defer file.Close()
	var h header
	offset := int64(index) * message.PartSize
	readable := binary.Read(file, binary.BigEndian, &h) == nil && (h.Format == snapshotFormat || h.Format == growingFormat)
	if !readable || offset < 0 || offset >= h.PackedLen {
		return message.File{}, nil, errNoSnapshot
	}
	data := make([]byte, min(message.PartSize, h.PackedLen-offset))
	if _, err := file.ReadAt(data, headerSize+offset); err != nil {
		return message.File{}, nil, errNoSnapshot
	}
	_ = os.Chtimes(file.Name(), time.Time{}, time.Now()) // At worst it is swept while in use, and its fetch says so.
	return h.file(), data, nil
}

// Drop deletes a request's snapshot, once it has been taken.
func (d *Dir) Drop(request uint64, app string) {
	d.taking.Lock()
	defer d.taking.Unlock()
	_ = os.Remove(d.snapshotPath(request, app)) // What stays is swept.
}

// sweep deletes the abandoned snapshots, and the drafts that a crash has left.
func (d *Dir) sweep() {
	apps, _ := os.ReadDir(d.snapshots)
	for _, app := range apps {
		dir := filepath.Join(d.snapshots, app.Name())
		names, _ := files.Names(dir)
		for _, name := range names {
			if info, err := os.Stat(filepath.Join(dir, name)); err == nil && time.Since(info.ModTime()) > abandoned {
				_ = os.Remove(filepath.Join(dir, name))
			}
		}
	}
}
