package boxdir

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Seen remembers when each waiting file came, since the times on the disk move on: a file's
// when another link to it is removed or its disk is copied, and its folder's with every other file.
type Seen struct {
	// Dir keeps that for the next agent, in a file for each box.
	Dir string

	mu   sync.Mutex
	came map[message.Box]map[sighting]int64
}

type sighting struct {
	name           string
	size, modified int64
	// inode is 0 in what was stored, since a copy of the disk has others.
	inode uint64
}

type storedSighting struct {
	_                    struct{} `cbor:",toarray"`
	Name                 string
	Size, Modified, Came int64
}

// order dates all of a box's files as they were when first seen, and puts the oldest first.
func (s *Seen) order(box message.Box, files []candidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.came == nil {
		s.came = map[message.Box]map[sighting]int64{}
	}
	before, came := s.came[box], map[sighting]int64{}
	if before == nil {
		before = s.load(box)
	}
	for i, file := range files {
		stored := sighting{name: file.name, size: file.size, modified: file.modified}
		key := sighting{file.name, file.size, file.modified, file.inode}
		came[key] = cmp.Or(before[key], before[stored], file.came)
		files[i].came = came[key]
	}
	s.came[box] = came
	if !maps.Equal(before, came) {
		s.store(box, files)
	}
	slices.SortStableFunc(files, func(a, b candidate) int {
		if a.folder != b.folder { // those of a purge are listed first
			return cmp.Compare(a.folder.place, b.folder.place)
		}
		return cmp.Or(cmp.Compare(a.came, b.came), cmp.Compare(a.modified, b.modified))
	})
}

func (s *Seen) path(box message.Box) string { return filepath.Join(s.Dir, box.App+"@"+box.Name) }

func (s *Seen) load(box message.Box) map[sighting]int64 {
	data, _ := os.ReadFile(s.path(box)) // without it, the times on the disk are used
	all, _ := wire.DecodeOwn[[]storedSighting](data)
	came := map[sighting]int64{}
	for _, file := range all {
		came[sighting{name: file.Name, size: file.Size, modified: file.Modified}] = file.Came
	}
	return came
}

// store leaves no earlier record if it fails, since a full disk must still be emptied.
func (s *Seen) store(box message.Box, files []candidate) {
	var all []storedSighting
	for _, file := range files {
		all = append(all, storedSighting{Name: file.name, Size: file.size, Modified: file.modified, Came: file.came})
	}
	if len(all) == 0 || os.MkdirAll(s.Dir, 0o700) != nil || renameio.WriteFile(s.path(box), wire.Encode(all), 0o600, renameio.WithTempDir(s.Dir)) != nil {
		_ = os.Remove(s.path(box)) // there may be none
	}
}
