// Package applog bounds and reads the files that instances print to.
//
// An instance appends straight to its file, so it neither blocks nor loses
// output while the agent is away. The agent frees the old end by punching a
// hole, which unlike rotation needs no help from the writer.
package applog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"lodestar/internal/wait"

	"golang.org/x/sys/unix"
)

// Keep is how many bytes a trim leaves. A file is trimmed at twice that.
const Keep = 4 << 20

const (
	quietPoll = 4 * time.Second
	busyPoll  = 20 * time.Millisecond
)

// Create returns a new, empty log for an instance to inherit. The one before
// it is kept with ".previous" added to its name.
func Create(path string) (*os.File, error) {
	if err := errors.Join(ignoreAbsent(os.Rename(path, path+".previous")), ignoreAbsent(os.Remove(path+".trimmed"))); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func ignoreAbsent(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// mark is how much of a log has been freed.
type mark struct{ offset, lines int64 }

// locked runs f on a log and its mark, apart from any other trim or tail.
func locked(path string, f func(file *os.File, size int64, trimmed mark) error) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var trimmed mark
	text, _ := os.ReadFile(path + ".trimmed") // without it, only the count of lines is short
	if _, err := fmt.Sscan(string(text), &trimmed.offset, &trimmed.lines); err != nil || trimmed.offset < 0 || trimmed.offset > info.Size() {
		trimmed = mark{}
	}
	return f(file, info.Size(), trimmed)
}

// Bound keeps a log small until ctx ends. It looks more often while the log grows.
func Bound(ctx context.Context, path string, failed func(error)) {
	var size, trimmedAt int64
	for pause, ended := busyPoll, false; !ended; {
		ended = !wait.For(ctx, pause)
		info, err := os.Stat(path)
		if err != nil {
			return
		}
		if pause = min(2*pause, quietPoll); info.Size()-size > Keep/16 {
			pause = busyPoll
		}
		if size = info.Size(); size-trimmedAt > 2*Keep || size < trimmedAt {
			trimmedAt = max(0, size-Keep)
			if err := trim(path); err != nil {
				failed(err)
			}
		}
	}
}

func trim(path string) error {
	return locked(path, func(file *os.File, size int64, trimmed mark) error {
		end := size - Keep
		if end <= trimmed.offset {
			return nil
		}
		lines, err := countLines(file, trimmed.offset, end)
		if err != nil {
			return err
		}
		if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, end); err != nil {
			return fmt.Errorf("trimming %s: %w", path, err)
		}
		return os.WriteFile(path+".trimmed", fmt.Appendln(nil, end, trimmed.lines+lines), 0o600)
	})
}

// Tail returns up to limit bytes from the end of a log, starting at a line if
// one starts there, and the number of lines before them.
func Tail(path string, limit int) (tail []byte, dropped int64, err error) {
	err = locked(path, func(file *os.File, size int64, trimmed mark) error {
		// One byte more shows whether the first line is whole.
		start := max(trimmed.offset, size-int64(limit)-1)
		if dropped, err = countLines(file, trimmed.offset, start); err != nil {
			return err
		}
		dropped += trimmed.lines
		if tail, err = io.ReadAll(io.NewSectionReader(file, start, size-start)); err != nil || start == 0 && len(tail) <= limit {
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

func countLines(file *os.File, from, to int64) (int64, error) {
	var lines lineCounter
	_, err := io.Copy(&lines, io.NewSectionReader(file, from, to-from))
	return int64(lines), err
}
