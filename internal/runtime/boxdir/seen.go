package boxdir

import (
	"cmp"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Seen remembers when each waiting file came, since the times on the disk move on: a file's
// when another link to it is removed or its disk is copied, and its folder's with every other file.
type Seen struct {
	// Dir keeps that for the next agent, in files for each box.
	Dir string

	mu    sync.Mutex
	boxes map[message.Box]*memory
}

// memory has candidate.came for each of a box's files, and candidate.order for those that have one.
type memory struct {
	came, passed numbers
	// unchanged has when this agent first saw each as it is. A server's clock could not be trusted for that.
	unchanged map[sighting]time.Time
}

// settle clears inPlace of the files that have not changed for a wall time.
func (m *memory) settle(files []candidate, still time.Duration) {
	before, now := m.unchanged, time.Now()
	m.unchanged = map[sighting]time.Time{}
	for i, file := range files {
		since := cmp.Or(before[file.sighting()], now)
		m.unchanged[file.sighting()], files[i].inPlace = since, file.inPlace && now.Sub(since) < still
	}
}

// numbers is one for each of some files, and the file that stores them.
type numbers struct {
	path string
	of   map[sighting]int64
}

type sighting struct {
	name           string
	size, modified int64
	// inode is 0 in what was stored, since a copy of the disk has others.
	inode uint64
}

func (c candidate) sighting() sighting { return sighting{c.name, c.size, c.modified, c.inode} }

type storedSighting struct {
	_                      struct{} `cbor:",toarray"`
	Name                   string
	Size, Modified, Number int64
}

// order dates all of a box's files as they were when first seen, and puts the oldest first.
func (s *Seen) order(box message.Box, files []candidate, still time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.boxes == nil {
		s.boxes = map[message.Box]*memory{}
	}
	m, looked := s.boxes[box]
	if !looked {
		path := filepath.Join(s.Dir, box.App+"@"+box.Name)
		m = &memory{came: loadNumbers(path), passed: loadNumbers(path + "@passed")}
		s.boxes[box] = m
	}
	m.settle(files, still)
	for i, file := range files {
		files[i].came, files[i].order = cmp.Or(m.came.get(file), file.came), m.passed.get(file)
	}
	place := func(c candidate) int64 { return cmp.Or(c.order, math.MaxInt64) }
	slices.SortStableFunc(files, func(a, b candidate) int {
		// Those of a purge are listed first.
		return cmp.Or(cmp.Compare(a.folder.place, b.folder.place), cmp.Compare(place(a), place(b)), cmp.Compare(a.came, b.came), cmp.Compare(a.modified, b.modified))
	})
	// Release 3.1 kept no record of what it passed. But nothing has passed a file that is behind one which can be taken.
	mayBePassed := func(c candidate) bool { return c.order == 0 && (c.withheld || c.isOpen()) }
	for i := 0; !looked && i < len(files) && mayBePassed(files[i]); i++ {
		files[i].order = passedUnseen
	}
	came, passed := map[sighting]int64{}, map[sighting]int64{}
	for _, file := range files {
		came[file.sighting()] = file.came
		if file.order != 0 {
			passed[file.sighting()] = file.order
		}
	}
	m.passed.set(passed)
	m.came.set(came)
}

// notePassed follows order.
func (s *Seen) notePassed(box message.Box, files []candidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	passed := maps.Clone(s.boxes[box].passed.of)
	for _, file := range files {
		passed[file.sighting()] = file.order
	}
	s.boxes[box].passed.set(passed)
}

func loadNumbers(path string) numbers {
	data, _ := os.ReadFile(path) // without it, the times on the disk are used
	all, _ := wire.DecodeOwn[[]storedSighting](data)
	n := numbers{path: path, of: map[sighting]int64{}}
	for _, file := range all {
		n.of[sighting{name: file.Name, size: file.Size, modified: file.Modified}] = file.Number
	}
	return n
}

func (n *numbers) get(file candidate) int64 {
	return cmp.Or(n.of[file.sighting()], n.of[sighting{name: file.name, size: file.size, modified: file.modified}])
}

// set leaves no earlier record if it cannot store this one, since a full disk must still be emptied.
func (n *numbers) set(of map[sighting]int64) {
	if maps.Equal(n.of, of) {
		return
	}
	n.of = of
	var all []storedSighting
	for file, number := range of {
		all = append(all, storedSighting{Name: file.name, Size: file.size, Modified: file.modified, Number: number})
	}
	dir := filepath.Dir(n.path)
	if len(all) == 0 || os.MkdirAll(dir, 0o700) != nil || renameio.WriteFile(n.path, wire.Encode(all), 0o600, renameio.WithTempDir(dir)) != nil {
		_ = os.Remove(n.path) // there may be none
	}
}
