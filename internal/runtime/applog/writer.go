package applog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Writer appends to a log, and keeps it bounded on any file system. It never
// fails, so that a full disk costs an app some output and nothing else.
type Writer struct {
	path string
	file *os.File
	// size is the file's, as of the last look.
	size  int64
	times stamper
	// lost counts the bytes that could not be written since the last that were.
	lost int
	// unwritten is the last of those.
	unwritten []byte
	// written is how much of the last write is in the file.
	written int
}

const lostFormat = "\nlodestar: %d bytes of output could not be written\n"

// NewWriter writes to the log that Create made at a path.
func NewWriter(path string) *Writer { return &Writer{path: path} }

func (w *Writer) Write(data []byte) (int, error) {
	err := w.ready()
	if err == nil {
		w.times.mark(time.Now(), w.size)
	}
	if err == nil && w.lost > 0 {
		if _, err = fmt.Fprintf(w.file, lostFormat, w.lost); err == nil {
			w.lost, w.unwritten = 0, nil
		}
	}
	w.written = 0
	if err == nil {
		w.written, _ = w.file.Write(data)
	}
	w.lost += len(data) - w.written
	w.unwritten = append(w.unwritten, data[w.written:]...)
	w.unwritten = w.unwritten[max(0, len(w.unwritten)-mostUnwritten):]
	return len(data), nil
}

// mostUnwritten leaves room in the logbook for the line that Unwritten puts first.
const mostUnwritten = 900

// Unwritten is the end of the output, if the log lacks that. It says so first if it is not all that is missing.
func (w *Writer) Unwritten() string {
	if missing := w.lost - len(w.unwritten); missing > 0 {
		return fmt.Sprintf(lostFormat, missing) + string(w.unwritten)
	}
	return string(w.unwritten)
}

// Retract takes back the last write, which had so many bytes.
func (w *Writer) Retract(size int) {
	w.lost -= size - w.written
	w.unwritten = w.unwritten[:max(0, len(w.unwritten)-(size-w.written))]
	if info, err := w.file.Stat(); err == nil && w.written > 0 {
		_ = w.file.Truncate(max(0, info.Size()-int64(w.written))) // if it fails, those few bytes show twice
	}
}

// ready opens the log, and begins another if it is full or has been deleted.
func (w *Writer) ready() (err error) {
	if w.file != nil {
		var stat syscall.Stat_t
		if err := syscall.Fstat(int(w.file.Fd()), &stat); err == nil && stat.Nlink > 0 && stat.Size < Keep {
			w.size = stat.Size
			return nil
		}
		w.Close()
		if err := rotate(w.path); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(filepath.Dir(w.path), 0o700); err != nil {
		return err
	}
	if w.file, err = open(w.path); err != nil {
		return err
	}
	w.size, err = w.file.Seek(0, io.SeekEnd)
	w.times.open(w.path, w.size == 0)
	return err
}

// Close closes the file.
func (w *Writer) Close() {
	w.file.Close()
	w.times.file.Close()
	w.file, w.times = nil, stamper{}
}

// rotate makes a log its own older part, and drops the part before that.
func rotate(path string) error {
	return ignoreAbsent(locked(path, func(log parts, trimmed mark) error {
		lines, _ := countLines(log, 0, log.olderSize) // without it, only the count of lines is short
		if err := os.Rename(path, path+olderSuffix); err != nil {
			return errors.Join(err, os.Truncate(path, 0))
		}
		_ = os.Remove(path + olderSuffix + timesSuffix) // without these, its lines only have no times
		_ = os.Rename(path+timesSuffix, path+olderSuffix+timesSuffix)
		_ = mark{lines: trimmed.lines + lines}.save(path)
		return nil
	}))
}
