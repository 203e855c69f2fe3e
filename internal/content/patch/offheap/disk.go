package offheap

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"lodestar/internal/platform/disk/files"
)

// Disk maps nameless temporary files. Its methods also take memory that is not its own, and a nil Disk.
type Disk struct {
	// Dir holds the files. "" means the system's temporary directory.
	Dir string

	mu        sync.RWMutex
	files     []mappedFile
	releasing *time.Timer
	// released belongs to the timer.
	released time.Time
}

type mappedFile struct {
	*os.File
	data []byte
}

func (d *Disk) mapFile(size int) (_ []byte, err error) {
	file, err := files.Nameless(d.Dir, "lodestar-patch-")
	if err != nil {
		return nil, err
	}
	// A write to a mapping cannot return an error, so the space is claimed now.
	if err := reserve(file, int64(size)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	data, err := mapShared(file, size)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// When memory is short, reading megabytes around each stray access would evict all that is useful.
	advise(data, atRandom)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files = append(d.files, mappedFile{file, data})
	if d.releasing == nil {
		d.releasing = time.AfterFunc(lookEvery, d.release)
	}
	return data, nil
}

// Resident is about how much the process keeps mapped of all its Disks together.
const Resident = 256 << 20

// Pages are released every releaseEvery, and at any look that finds more than Resident mapped.
const releaseEvery, lookEvery = 150 * time.Millisecond, 4 * time.Millisecond

// release unmaps the pages that have been touched, for as long as there are files. They stay
// cached. Mapped, they would count as the process's own, and make it the first to be killed for memory.
func (d *Disk) release() {
	d.mu.RLock()
	if time.Since(d.released) >= releaseEvery || mappedFileBytes() > Resident {
		for _, f := range d.files {
			advise(f.data, notNeeded)
		}
		d.released = time.Now()
	}
	d.mu.RUnlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.files) == 0 {
		d.releasing = nil
	} else {
		d.releasing.Reset(lookEvery)
	}
}

func address[T any](s []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(s))) }

// locate finds the file that holds an address, and the offset there.
func (d *Disk) locate(at uintptr) (file mappedFile, offset int, ok bool) {
	if d == nil {
		return file, 0, false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, f := range d.files {
		if offset := at - address(f.data); offset < uintptr(len(f.data)) {
			return f, int(offset), true
		}
	}
	return file, 0, false
}

func (d *Disk) forget(data []byte) {
	if file, _, ok := d.locate(address(data)); ok {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.files = slices.DeleteFunc(d.files, func(f mappedFile) bool { return f.File == file.File })
		_ = file.Close() // nothing in it is needed
	}
}

// step is how much is read ahead, or copied, at once.
const step = 1 << 20

var buffers = sync.Pool{New: func() any { return new([step]byte) }}

// Copy is copy, without a fault for each page. The two must not overlap.
func (d *Disk) Copy(to, from []byte) {
	n := min(len(to), len(from))
	if d == nil || n < 32<<10 {
		copy(to, from)
		return
	}
	target, targetAt, targetMapped := d.locate(address(to))
	source, sourceAt, sourceMapped := d.locate(address(from))
	buffer := buffers.Get().(*[step]byte)
	defer buffers.Put(buffer)
	for at := 0; at < n; at += step {
		out, in := to[at:min(at+step, n)], from[at:min(at+step, n)]
		var readErr, writeErr error
		if sourceMapped {
			in = buffer[:len(in)]
			_, readErr = source.ReadAt(in, int64(sourceAt+at))
		}
		if targetMapped {
			_, writeErr = target.WriteAt(in, int64(targetAt+at))
		} else {
			copy(out, in)
		}
		if err := errors.Join(readErr, writeErr); err != nil {
			panic(failure{err})
		}
	}
}

// Fill is io.ReadFull, without a fault for each page.
func (d *Disk) Fill(to []byte, r io.Reader) error {
	buffer := buffers.Get().(*[step]byte)
	defer buffers.Put(buffer)
	for part := range slices.Chunk(to, step) {
		if _, err := io.ReadFull(r, buffer[:len(part)]); err != nil {
			return err
		}
		d.Copy(part, buffer[:])
	}
	return nil
}

// Blob reads data without a fault for each page.
func (d *Disk) Blob(data []byte) *io.SectionReader {
	if file, at, ok := d.locate(address(data)); ok {
		return io.NewSectionReader(file, int64(at), int64(len(data)))
	}
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// Edit lets change work on a few megabytes in memory, which is faster than a fault for each page.
func (d *Disk) Edit(data []byte, change func([]byte)) {
	if _, _, ok := d.locate(address(data)); !ok {
		change(data)
		return
	}
	var arena Arena
	defer arena.Free()
	buffer := Make[byte](&arena, len(data))
	d.Copy(buffer, data)
	change(buffer)
	d.Copy(data, buffer)
}

// Want starts to read what will soon be needed, as far as there is likely to be room.
func (d *Disk) Want(data []byte) {
	walk := NewWalk(d, data)
	for at := 0; at < min(len(data), 32*step) && walk.data != nil; at += step / 2 {
		walk.At(at)
	}
}

// A Walk reads ahead of a pass through a slice.
type Walk struct {
	data     []byte // from the start of the file to the end of the slice
	start    int    // of the slice in data
	itemSize int
	from, to int // what has been asked for
}

// page is the largest size that a page may have.
const page = 64 << 10

// NewWalk starts a pass through s.
func NewWalk[T any](d *Disk, s []T) Walk {
	itemSize := int(unsafe.Sizeof(*new(T)))
	if d == nil || len(s)*itemSize < page/4 {
		return Walk{}
	}
	file, offset, ok := d.locate(address(s))
	if !ok {
		return Walk{}
	}
	return Walk{data: file.data[:offset+len(s)*itemSize], start: offset, itemSize: itemSize}
}

// At says that the pass has come to an index.
func (w *Walk) At(index int) {
	if w.data != nil {
		w.advance(w.start + index*w.itemSize)
	}
}

func (w *Walk) advance(at int) {
	if at >= w.from && at < w.to-step || at < 0 {
		return
	}
	from := at &^ (page - 1)
	if at >= w.from && at < w.to {
		from = w.to
	}
	w.from, w.to = at&^(page-1), from+2*step
	if from < len(w.data) {
		advise(w.data[from:min(w.to, len(w.data))], soonNeeded)
	}
}
