package appdir

import (
	"slices"
	"sync"
	"time"
)

// A full check compares every byte with its release. Once a slow one has passed, a quicker sum of the same bytes stands for it.
// Each start has a reading of its own, since a disk's own fault changes no ctime, and nothing shows that a page has been read in again.
const (
	// readingLife is how long, in wall time, it is enough that no ctime has changed since the bytes were read.
	readingLife = 2 * time.Second
	// clockTick is the longest that two changes can share a ctime, where that has fractions of a second.
	clockTick = 10 * time.Millisecond
)

// Access is what an instance can do to its release's files.
type Access uint8

// The kinds.
const (
	// ByModes is a process's, which can write to the files whose modes let it.
	ByModes Access = iota
	// Privileged is that of a process with capabilities, or with the agent's user.
	Privileged
	// ReadOnly is a container's.
	ReadOnly
)

// seals are kept in memory only, by a release's directory.
type seals struct {
	mu    sync.Mutex
	byDir map[string]*seal
	users map[use]int
}

type use struct {
	dir    string
	access Access
}

// seal is what a directory held just before a full check. It is zero until that has passed.
type seal struct {
	stamp
	contents uint64
	// read is when those contents were last found there. It is zero once an instance has started on them.
	read time.Time
}

// Check calls full, unless that has passed for a release's directory, or one of its Parts, and nothing has
// changed there since it began. So a full that mends anything has to pass once more. It is called off the loop.
func (s *Tree) Check(dir string, full func() error) error { return s.seals.check(dir, full, true) }

// CheckQuickly is Check for a full that is as quick as a sum of the bytes, and so is every reading.
func (s *Tree) CheckQuickly(dir string, full func() error) error {
	return s.seals.check(dir, full, false)
}

func (s *seals) check(dir string, full func() error, sums bool) error {
	s.mu.Lock()
	if s.byDir[dir] == nil {
		s.byDir[dir] = &seal{}
	}
	current := s.byDir[dir]
	old := *current
	byModes, privileged := s.users[use{dir, ByModes}] > 0, s.users[use{dir, Privileged}] > 0
	s.mu.Unlock()

	found, _, unstamped := stampOf(dir, false)
	// A process that has mapped a file for writing can change it with no new ctime.
	sealable := unstamped == nil && found.precise && !privileged && (!byModes || !found.writable)
	if sealable && old.stamp == found && time.Since(old.read) < readingLife {
		return nil
	}
	s.set(current, seal{})
	if !sealable {
		return full()
	}
	if old.stamp != found {
		time.Sleep(clockTick)
	}
	var contents uint64
	if sums {
		var unread error
		_, contents, unread = stampOf(dir, true)
		if unread != nil {
			return full()
		}
	}
	if !sums || old.stamp != found || old.contents != contents {
		if err := full(); err != nil {
			return err
		}
	}
	s.set(current, seal{found, contents, time.Now()})
	return nil
}

// set has no effect on a seal that has been dropped meanwhile.
func (s *seals) set(current *seal, next seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*current = next
}

// Use notes an instance that runs from a release's directory, until end is called. It uses up the last reading.
func (s *Tree) Use(dir string, access Access) (end func()) {
	add := func(n int) {
		s.seals.mu.Lock()
		defer s.seals.mu.Unlock()
		s.seals.users[use{dir, access}] += n
		if s.seals.users[use{dir, access}] == 0 {
			delete(s.seals.users, use{dir, access})
		}
	}
	add(1)
	parts := s.partsOf(dir)
	s.seals.mu.Lock()
	defer s.seals.mu.Unlock()
	for _, part := range parts {
		if old := s.seals.byDir[part]; old != nil { // a check that is under way keeps the old one, and so seals nothing
			s.seals.byDir[part] = &seal{stamp: old.stamp, contents: old.contents}
		}
	}
	return func() { add(-1) }
}

// IsSealed reports whether a release's directory has passed a full check, so that the next may be quick.
func (s *Tree) IsSealed(dir string) bool {
	parts := s.partsOf(dir)
	s.seals.mu.Lock()
	defer s.seals.mu.Unlock()
	return !slices.ContainsFunc(parts, func(part string) bool { return s.seals.byDir[part] == nil || !s.seals.byDir[part].precise })
}

func (s *Tree) partsOf(dir string) []string {
	if s.Parts != nil {
		return s.Parts(dir)
	}
	return []string{dir}
}

// Forget drops the seal of a directory that is being deleted, or is to have another owner.
func (s *Tree) Forget(dir string) {
	s.seals.mu.Lock()
	defer s.seals.mu.Unlock()
	delete(s.seals.byDir, dir)
}

// MayBeWritten reports whether a Privileged process runs from a directory.
func (s *Tree) MayBeWritten(dir string) bool {
	s.seals.mu.Lock()
	defer s.seals.mu.Unlock()
	return s.seals.users[use{dir, Privileged}] > 0
}
