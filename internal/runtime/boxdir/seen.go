package boxdir

import (
	"cmp"
	"slices"
	"sync"

	"lodestar/internal/protocol/message"
)

// Seen remembers when each waiting file came, since the times on the disk move on: a
// file's when another link to it is removed, and its folder's with every other file.
type Seen struct {
	mu   sync.Mutex
	came map[message.Box]map[sighting]int64
}

type sighting struct {
	name     string
	inode    uint64
	modified int64
}

// order dates all of a box's files as they were when first seen, and puts the oldest first.
func (s *Seen) order(box message.Box, files []candidate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	came := map[sighting]int64{}
	for i, file := range files {
		key := sighting{file.name, file.inode, file.modified}
		came[key] = cmp.Or(s.came[box][key], file.came)
		files[i].came = came[key]
	}
	if s.came == nil {
		s.came = map[message.Box]map[sighting]int64{}
	}
	s.came[box] = came
	slices.SortStableFunc(files, func(a, b candidate) int {
		if a.folder != b.folder { // those of a purge are listed first
			return cmp.Compare(a.folder.place, b.folder.place)
		}
		return cmp.Or(cmp.Compare(a.came, b.came), cmp.Compare(a.modified, b.modified))
	})
}
