package applog

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"lodestar/internal/logbook/printed"
)

// endsLine is the silence after which a line with no end counts as whole.
const endsLine = 5 * time.Second

// Reading says what Read is to give.
type Reading struct {
	// Beside are other logs of the same directory, which are read first.
	Beside []string
	// After is the Next of the last reading. Context is how many bytes before those are wanted too.
	After   []printed.Place
	Context int
	// Now is by the wall clock, and Speed makes ages fleet time.
	Now   time.Time
	Speed float64
}

// Read gives what a log and the one before it have after some places. It passes over one that is Unmasked.
func Read(path string, r Reading) (output printed.Output, err error) {
	err = withLock(path, func() (err error) {
		var logs []string
		for _, latest := range append(slices.Clip(r.Beside), path) {
			logs = append(logs, latest+previousSuffix, latest)
		}
		for _, log := range logs {
			if !Unmasked(log) {
				err = errors.Join(err, withParts(log, func(p parts, trimmed mark) error { return r.add(&output, log, p, trimmed) }))
			}
		}
		return err
	})
	return output, ignoreAbsent(err)
}

// part is a file of a log, and where it begins in that.
type part struct {
	id          uint64
	start, size int64
	stamps      []stamp
	written     time.Time
}

func partsOf(path string, log parts) (found []part) {
	describe := func(file *os.File, name string, start, size int64) {
		if info, err := file.Stat(); err == nil && size > 0 {
			// A new file often gets the number of the one just deleted.
			random, stamps := stampsOf(name)
			found = append(found, part{id: info.Sys().(*syscall.Stat_t).Ino ^ random, start: start, size: size, stamps: stamps, written: info.ModTime()})
		}
	}
	describe(log.older, path+olderSuffix, 0, log.olderSize)
	describe(log.newer, path, log.olderSize, log.size-log.olderSize)
	return found
}

func (r Reading) age(of time.Time) time.Duration {
	return time.Duration(float64(max(0, r.Now.Sub(of))) * r.Speed)
}

func (r Reading) add(output *printed.Output, path string, log parts, trimmed mark) error {
	first := trimmed.offset
	files, from, known := partsOf(path, log), first, false
	if len(files) == 0 {
		return nil
	}
	for _, p := range files {
		if at := slices.IndexFunc(r.After, func(place printed.Place) bool { return place.File == p.id }); at >= 0 {
			from, known = max(first, p.start+min(r.After[at].Offset, p.size)), true
		}
	}
	output.Missed = output.Missed || !known && trimmed.lines > 0
	start, written := max(first, from-int64(r.Context)), files[len(files)-1].written
	found := printed.Log{Text: make([]byte, log.size-start), From: int(from - start), Age: r.age(written)}
	size, err := log.ReadAt(found.Text, start)
	if err != nil && !errors.Is(err, io.EOF) { // a Writer may take back a few bytes
		return err
	}
	found.Text, found.Whole = found.Text[:size], size
	if r.Now.Sub(written).Abs() < endsLine {
		found.Whole = max(found.From, bytes.LastIndexByte(found.Text, '\n')+1)
	}
	var next printed.Place
	for i, p := range files {
		for _, s := range p.stamps {
			// A stamp stands for all of its second.
			found.Stamps = append(found.Stamps, printed.Stamp{Offset: int(p.start + s.offset - start), Age: r.age(time.Unix(s.second, 0).Add(time.Second / 2))})
		}
		if end := start + int64(found.Whole); i == 0 || end >= p.start {
			next = printed.Place{File: p.id, Offset: end - p.start}
		}
	}
	output.Logs, output.Next = append(output.Logs, found), append(output.Next, next)
	return nil
}
