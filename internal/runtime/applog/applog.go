// Package applog writes, bounds and reads the files that hold instances' output.
//
// A Writer keeps a log in two parts, and drops the older when the newer is full.
// The Kubernetes runtime, and what release 1.0 started, append straight to their
// files, so Bound frees the old end by punching a hole, which needs no help from the writer.
package applog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/platform/wait"

	"golang.org/x/sys/unix"
)

// Keep is how many bytes of a log are kept at least. It takes at most twice that.
const Keep = 4 << 20

const (
	quietPoll = 4 * time.Second
	busyPoll  = 20 * time.Millisecond
)

const (
	olderSuffix = ".1"
	markSuffix  = ".trimmed"
	// previousSuffix names the log of the start before, and failedSuffix an empty file beside a log whose writer failed.
	previousSuffix = ".previous"
	failedSuffix   = ".failed"
)

// suffixes name all the files of one log.
var suffixes = []string{failedSuffix, markSuffix, olderSuffix + timesSuffix, olderSuffix, timesSuffix, ""}

// maskedMode marks a file whose writers mask secrets. Release 1.0 masks none, and its logs
// have 0o600. Unlike a mark beside it, a mode cannot be lost or outlive its file.
const maskedMode = 0o640

// Create returns a new, empty log. The one before it is kept with ".previous" added to its name.
func Create(path string) (*os.File, error) {
	err := withLock(path, func() (err error) {
		for _, part := range suffixes {
			kept := path + previousSuffix + part
			err = errors.Join(err, ignoreAbsent(os.Remove(kept)), ignoreAbsent(os.Rename(path+part, kept)))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return open(path)
}

// Remove deletes a log that has no writer, and the one before it.
func Remove(path string) error {
	return withLock(path, func() (err error) {
		for _, part := range suffixes {
			err = errors.Join(err, ignoreAbsent(os.Remove(path+previousSuffix+part)), ignoreAbsent(os.Remove(path+part)))
		}
		return err
	})
}

// MarkFailed notes that a log's writer has ended badly, so that its last words matter after the next start.
func MarkFailed(path string) error { return ignoreAbsent(os.WriteFile(path+failedSuffix, nil, 0o600)) }

// FailedBefore names the log before one, and reports whether that was marked as failed.
func FailedBefore(path string) (previous string, failed bool) {
	_, err := os.Stat(path + previousSuffix + failedSuffix)
	return path + previousSuffix, err == nil
}

func open(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, maskedMode)
	if err == nil {
		_ = file.Chmod(maskedMode) // whatever the umask; without it, the log only stays on its machine
	}
	return file, err
}

// Unmasked reports whether a log has a part that was written with its secrets in it.
func Unmasked(path string) bool {
	return slices.ContainsFunc([]string{path, path + olderSuffix}, func(part string) bool {
		info, err := os.Stat(part)
		return err == nil && info.Size() > 0 && info.Mode()&maskedMode != maskedMode
	})
}

// Remask hides in a finished log what its writer's release did not know for a secret. It leaves one that is Unmasked.
func Remask(path string, secrets mask.Mask) error {
	if len(secrets) == 0 || Unmasked(path) {
		return nil
	}
	return ignoreAbsent(locked(path, func(log parts, trimmed mark) error {
		text, err := io.ReadAll(io.NewSectionReader(log, trimmed.offset, log.size-trimmed.offset))
		hidden := secrets.Apply(text, 0)
		if err != nil || bytes.Equal(hidden, text) {
			return err
		}
		file, err := open(path)
		if err != nil {
			return err
		}
		err = errors.Join(ignoreAbsent(os.Remove(path+olderSuffix)), ignoreAbsent(os.Remove(path+timesSuffix)), file.Truncate(0), mark{lines: trimmed.lines}.save(path))
		_, unwritten := file.Write(hidden)
		return errors.Join(err, unwritten, file.Close())
	}))
}

func ignoreAbsent(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// mark is how much of a log has been freed.
type mark struct{ offset, lines int64 }

func (m mark) save(path string) error {
	return os.WriteFile(path+markSuffix, fmt.Appendln(nil, m.offset, m.lines), 0o600)
}

// parts reads a log's two files as one. Either may be absent.
type parts struct {
	older, newer    *os.File
	olderSize, size int64
}

func (p parts) ReadAt(data []byte, offset int64) (n int, err error) {
	if offset < p.olderSize {
		if n, err = p.older.ReadAt(data[:min(int64(len(data)), p.olderSize-offset)], offset); err != nil || n == len(data) {
			return n, err
		}
	}
	more, err := p.newer.ReadAt(data[n:], offset+int64(n)-p.olderSize)
	return n + more, err
}

func openPart(path string) (*os.File, int64, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, 0, ignoreAbsent(err)
	}
	size, err := file.Seek(0, io.SeekEnd)
	return file, size, err
}

// locked runs f on a log and its mark, apart from any other rotation, trim or tail.
func locked(path string, f func(log parts, trimmed mark) error) error {
	return withLock(path, func() error { return withParts(path, f) })
}

func withLock(path string, f func() error) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	_ = unix.Flock(int(dir.Fd()), unix.LOCK_EX) // where there are no locks, a tail can be out of order
	return f()
}

func withParts(path string, f func(log parts, trimmed mark) error) error {
	older, olderSize, err := openPart(path + olderSuffix)
	if err != nil {
		return err
	}
	defer older.Close()
	newer, newerSize, err := openPart(path)
	if err != nil {
		return err
	}
	defer newer.Close()
	log := parts{older: older, newer: newer, olderSize: olderSize, size: olderSize + newerSize}
	var trimmed mark
	text, _ := os.ReadFile(path + markSuffix) // without it, only the count of lines is short
	if _, err := fmt.Sscan(string(text), &trimmed.offset, &trimmed.lines); err != nil || trimmed.offset < 0 || trimmed.offset > log.size {
		trimmed = mark{}
	}
	return f(log, trimmed)
}

// Bound keeps a log that has no Writer small until ctx ends. It looks more often while the log grows.
func Bound(ctx context.Context, path string, failed func(error)) {
	var size, trimmedAt int64
	for pause, ended := busyPoll, false; !ended; {
		ended = !wait.For(ctx, pause)
		info, err := os.Stat(path)
		if err != nil {
			return
		}
		pause = min(2*pause, quietPoll)
		if info.Size()-size > Keep/16 {
			pause = busyPoll
		}
		size = info.Size()
		if size-trimmedAt > 2*Keep || size < trimmedAt {
			trimmedAt = max(0, size-Keep)
			if err := trim(path); err != nil {
				failed(err)
			}
		}
	}
}

func trim(path string) error {
	return locked(path, func(log parts, trimmed mark) error {
		end := log.size - Keep
		if end <= trimmed.offset {
			return nil
		}
		lines, err := countLines(log, trimmed.offset, end)
		if err != nil {
			return err
		}
		if unix.Fallocate(int(log.newer.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, end) != nil {
			// Where there are no holes, the only bound is to begin again.
			rest, _ := countLines(log, end, log.size) // without it, only the count of lines is short
			return errors.Join(log.newer.Truncate(0), mark{lines: trimmed.lines + lines + rest}.save(path))
		}
		return mark{end, trimmed.lines + lines}.save(path)
	})
}

// Tail returns up to limit bytes from the end of a log, starting at a line if
// one starts there, and the number of lines before them.
func Tail(path string, limit int) (tail []byte, dropped int64, err error) {
	err = locked(path, func(log parts, trimmed mark) error {
		// One byte more shows whether the first line is whole.
		start := max(trimmed.offset, log.size-int64(limit)-1)
		if dropped, err = countLines(log, trimmed.offset, start); err != nil {
			return err
		}
		dropped += trimmed.lines
		if tail, err = io.ReadAll(io.NewSectionReader(log, start, log.size-start)); err != nil || start == 0 && len(tail) <= limit {
			return err
		}
		if _, rest, _ := bytes.Cut(tail, []byte("\n")); len(rest) > 0 {
			tail, dropped = rest, dropped+1
		}
		tail = tail[max(0, len(tail)-limit):]
		return nil
	})
	return tail, dropped, ignoreAbsent(err)
}

type lineCounter int64

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

func countLines(file io.ReaderAt, from, to int64) (int64, error) {
	var lines lineCounter
	_, err := io.Copy(&lines, io.NewSectionReader(file, from, to-from))
	return int64(lines), err
}
