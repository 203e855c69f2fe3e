package artifact

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Runs of new bytes are log-uniform in length, so most are short.
const shortestRun, longestRun = 64, 1_000_000

// Next returns the following version, in which a fraction of the bytes is new.
func (v Version) Next(change float64) Version { return v.Edit(v.number+1, change) }

// Edit makes the change of one version to any other.
func (v Version) Edit(number int, change float64) Version {
	next := Version{app: v.app, number: number, files: slices.Clone(v.files)}
	e := editor{fresh: extent{stream: v.app.stream(next.number)}}
	random := rand.New(rand.NewPCG(v.app.Seed, e.fresh.stream))
	left := v.app.newBytes(change)
	for _, base := range []bool{false, true} {
		var size int64
		e.files = nil
		for i, f := range next.files {
			if f.base == base {
				e.files, size = append(e.files, &next.files[i]), size+f.size()
			}
		}
		if count := min(left, size); count > 0 {
			e.apply(drawEdits(random, size, count))
			left -= count
		}
	}
	next.files = slices.DeleteFunc(next.files, func(f file) bool { return len(f.extents) == 0 })
	return next
}

func (a App) newBytes(change float64) int64 { return int64(math.Round(change * float64(a.Size))) }

type action int

const (
	keep action = iota
	replace
	insert
	remove
)

type edit struct {
	action action
	size   int64
}

// drawEdits covers size old bytes and brings count new ones. Each insertion has
// a deletion of its length somewhere else, so the size stays the same.
func drawEdits(random *rand.Rand, size, count int64) []edit {
	var changes []edit
	for left := count; left > 0; {
		run := min(left, logUniform(random, shortestRun, longestRun))
		left -= run
		if count < size && random.IntN(3) == 0 {
			changes = append(changes, edit{insert, run}, edit{remove, run})
		} else {
			changes = append(changes, edit{replace, run})
		}
	}
	random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	places := make([]int64, len(changes))
	for i := range places {
		places[i] = random.Int64N(size - count + 1)
	}
	slices.Sort(places)
	var edits []edit
	var kept int64
	for i, change := range changes {
		edits, kept = append(edits, edit{keep, places[i] - kept}, change), places[i]
	}
	return append(edits, edit{keep, size - count - kept})
}

// editor walks files as if they were one.
type editor struct {
	files []*file
	// old is what remains of files[0].
	old []extent
	// fresh's offset is the first new byte not yet used.
	fresh extent
}

func (e *editor) apply(edits []edit) {
	e.old, e.files[0].extents = slices.Clone(e.files[0].extents), nil
	for _, change := range edits {
		if change.action == insert {
			e.emitFresh(change.size)
			continue
		}
		for left := change.size; left > 0; {
			taken := e.take(left)
			left -= taken.size
			switch change.action {
			case keep:
				e.emit(taken)
			case replace:
				e.emitFresh(taken.size)
			}
		}
	}
}

func (e *editor) take(most int64) extent {
	if len(e.old) == 0 {
		e.files = e.files[1:]
		e.old, e.files[0].extents = slices.Clone(e.files[0].extents), nil
	}
	taken := e.old[0]
	taken.size = min(taken.size, most)
	e.old[0].offset += taken.size
	e.old[0].size -= taken.size
	if e.old[0].size == 0 {
		e.old = e.old[1:]
	}
	return taken
}

func (e *editor) emitFresh(size int64) {
	e.fresh.size = size
	e.emit(e.fresh)
	e.fresh.offset += size
}

func (e *editor) emit(next extent) {
	extents := e.files[0].extents
	if last := len(extents) - 1; last >= 0 && extents[last].stream == next.stream && extents[last].offset+extents[last].size == next.offset {
		extents[last].size += next.size
		return
	}
	e.files[0].extents = append(extents, next)
}
