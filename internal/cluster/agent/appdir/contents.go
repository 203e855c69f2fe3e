package appdir

import (
	"cmp"
	"hash/maphash"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// spanBytes is how much of a file one goroutine reads.
const spanBytes = 16 << 20

// A block stays in the processor's cache between its reading and its sum.
var blocks = sync.Pool{New: func() any { return new([128 << 10]byte) }}

// read adds an entry's bytes, or a link's target, to the contents.
func (s *stamper) read(dir int, name string, stat *unix.Stat_t) error {
	ino, size := stat.Ino, stat.Size
	switch kind := stat.Mode & unix.S_IFMT; {
	case kind == unix.S_IFLNK:
		target := make([]byte, size)
		_, err := unix.Readlinkat(dir, name, target)
		s.add(ino, 0, target)
		return err
	case kind != unix.S_IFREG || size == 0:
		return nil
	}
	// It may have been swapped for a pipe, which must not be waited for.
	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return &os.PathError{Op: "open", Path: name, Err: err}
	}
	defer unix.Close(fd)
	var readers sync.WaitGroup
	defer readers.Wait()
	last := (size - 1) / spanBytes * spanBytes
	for from := int64(0); from < last && err == nil; from += spanBytes {
		readers.Add(1)
		err = s.share(func() error {
			defer readers.Done()
			return s.readSpan(fd, ino, from, from+spanBytes)
		})
	}
	return cmp.Or(err, s.readSpan(fd, ino, last, size))
}

func (s *stamper) readSpan(fd int, ino uint64, from, to int64) error {
	block := blocks.Get().(*[128 << 10]byte)
	defer blocks.Put(block)
	for from < to {
		n, err := unix.Pread(fd, block[:min(int64(len(block)), to-from)], from)
		if n <= 0 {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		s.add(ino, from, block[:n])
		from += int64(n)
	}
	return nil
}

// add may be called in any order. The key never leaves memory, so nobody can choose bytes that pass.
func (s *stamper) add(ino uint64, offset int64, data []byte) {
	s.contents.Add(maphash.Comparable(stampSeed, [...]uint64{ino, uint64(offset), maphash.Bytes(stampSeed, data)}))
}
