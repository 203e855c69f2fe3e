// Package derive codes the tables that describe a program's code, for a reader that has the code.
//
// Such tables say something of each instruction: its line, the depth of the
// stack, where an exception lands. As bytes they are dense, and one more
// instruction shifts them all. Beside the instructions they are nearly plain.
// So an encoder withholds them from a delta, leaving zeros, and codes them
// afterwards. The delta's segments lead from each instruction to an older one,
// whose entries are the best guess.
//
// Both ends fill in the zeros as they go, so they always see the same bytes,
// whatever a file holds. What no model can express goes as it is.
//
// What its decoder does is part of the patch format, and may change only under a new version.Number.
package derive

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sort"

	"lodestar/internal/content/patch/exe"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
)

var le = binary.LittleEndian

var errRange = errors.New("a program's tables are out of range")

// workRatio bounds the bytes of code and tables that are coded for a file, by its size. Tables may be shared.
const workRatio = 4

// A program is an executable in a unit.
type program struct {
	exe.Outline
	// at is the position of file in the unit.
	at   int
	file []byte
	// These are nil until the program's tables can be read.
	functions *goTables
	frames    *frameTable
	// withheld is what an encoder took out.
	withheld struct {
		functions *goTables
		frames    *frameTable
		jumps     jumps
	}
}

// Tables are those of the normalized executables among some files.
type Tables struct {
	reader   exe.Reader
	data     []byte
	targetAt int
	// programs has the sources, and then the targets.
	programs []*program
	sources  int
}

// New takes the sizes of the sources and the targets that lie end to end in data. The targets need not be there yet.
func New(reader exe.Reader, data []byte, sources, targets []int) *Tables {
	t, at := &Tables{reader: reader, data: data, sources: len(sources)}, 0
	for _, sizes := range [][]int{sources, targets} {
		t.targetAt = at
		for _, size := range sizes {
			t.programs, at = append(t.programs, &program{at: at, file: data[at : at+size : at+size]}), at+size
		}
	}
	offheap.Each(t.sources, func(i int) {
		p := t.programs[i]
		p.Outline = reader.Outline(p.file)
		p.withheld.jumps = p.withholdJumps()
		reader.Turn(p.file)
	})
	return t
}

// Withhold takes the tables out of the targets, for an encoder.
func (t *Tables) Withhold(arena *offheap.Arena) {
	for _, p := range t.programs[t.sources:] {
		p.Outline = t.reader.Outline(p.file)
		var undo []func()
		keep := func(part []byte) []byte {
			kept := offheap.Clone(arena, part)
			undo = append(undo, func() { copy(part, kept) })
			return kept
		}
		p.withheld.functions = p.withholdFunctions(keep)
		p.withheld.frames = p.withholdFrames(keep)
		p.withheld.jumps = p.withholdJumps()
		// In a file that no linker wrote, the tables may lie over what locates them.
		if t.reader.Outline(p.file) != p.Outline {
			p.restoreJumps()
			for i := range undo {
				undo[len(undo)-1-i]()
			}
			*p = program{at: p.at, file: p.file}
		}
		t.reader.Turn(p.file)
	}
}

// job is the coding of a unit's tables.
type job struct {
	*Tables
	coder
	alignment
	check func() error
	// p is the target being coded, and room how many more bytes may be coded for it.
	p    *program
	room int
	// steps bounds the reading of older tables and the searches, which a hostile file could make endless.
	steps int
	// listing is that of the code from listed on.
	listing           listing
	listed            int
	reachable, ending topic
}

// Code writes the tables that were withheld, or reads them, and puts them back. The rest of the targets must be in place.
// It stops once check fails, and tells done the end of each target that it has finished.
func (t *Tables) Code(c *mix.Coder, segments []match.Segment, check func() error, done func(end int)) error {
	j := &job{Tables: t, coder: coder{Coder: c, memory: make([]recollection, 1<<min(bits.Len(uint(len(t.data))), 19))}, alignment: newAlignment(segments, t.targetAt), check: check, steps: 16 * len(t.data)}
	jumps, frames, handlers, functions := &jumpCoder{job: j}, &frameCoder{job: j}, &handlerCoder{job: j}, newGoCoder(j)
	for i, p := range t.programs {
		t.reader.Turn(p.file)
		if i < t.sources {
			p.restoreJumps()
			p.frames = p.readFrames()
			p.frames.measureHandlers()
			functions.addSource(p)
			continue
		}
		j.p, p.Outline = p, t.reader.Outline(p.file)
		for _, code := range []func() error{jumps.code, frames.code, handlers.code, functions.code} {
			j.room, j.blobRoom = workRatio*len(p.file), workRatio*len(p.file)
			if err := code(); err != nil {
				return err
			}
		}
		done(p.at + len(p.file))
	}
	return nil
}

// spend takes from the room, and reports why coding must stop, if it must.
func (j *job) spend(bytes int) error {
	j.room -= bytes
	if j.room < 0 {
		return errRange
	}
	return j.check()
}

// programAt returns the file that holds a position.
func (t *Tables) programAt(at int) *program {
	return t.programs[max(sort.Search(len(t.programs), func(i int) bool { return t.programs[i].at > at })-1, 0)]
}

// mostListed bounds the size of a function that is coded by its instructions.
const mostListed = 1 << 20

// list decodes some of the target, as far as it is there.
func (j *job) list(start, size int) listing {
	code := from(j.p.file, start)
	j.listed = start
	j.listing = j.listing.list(code[:max(min(size, len(code), mostListed), 0)], j.p.ARM)
	return j.listing
}

// Demand is about the memory that Code needs.
func Demand(sourceSize, targetSize int) int { return 8<<20 + (sourceSize+targetSize)/8 }
