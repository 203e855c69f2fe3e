package appdir

import (
	"sync"
	"time"
)

// Each start has a full check of its own, which reads every byte. That can come ahead of the
// replica's turn, since the checks that follow it need only see that nothing has changed since.
const (
	// sealLife is how long, in wall time, a full check may come before its start.
	sealLife = 2 * time.Minute
	// uncachedLife is that time if any of the bytes have left the kernel's cache. A disk's own fault changes no ctime.
	uncachedLife = 2 * time.Second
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

// seal is a directory's stamp from before a full check. made is zero until that has passed.
type seal struct {
	stamp
	made time.Time
}

func (s seal) hasExpired(dir string) bool {
	age := time.Since(s.made)
	return age >= sealLife || age >= uncachedLife && !isCached(dir)
}

// Check calls full, unless that has lately passed for a release's directory, or one of its Parts, and
// nothing has changed there since it began. So a full that mends anything has to pass once more. It is called off the loop.
func (s *Tree) Check(dir string, full func() error) error {
	s.seals.mu.Lock()
	if s.seals.byDir[dir] == nil {
		s.seals.byDir[dir] = &seal{}
	}
	current := s.seals.byDir[dir]
	old := *current
	byModes, privileged := s.seals.users[use{dir, ByModes}] > 0, s.seals.users[use{dir, Privileged}] > 0
	s.seals.mu.Unlock()

	found, unstamped := stampOf(dir)
	// A process that has mapped a file for writing can change it with no new ctime.
	sealable := unstamped == nil && found.precise && !privileged && (!byModes || !found.writable)
	if !sealable || old.stamp != found || old.hasExpired(dir) {
		s.seals.set(current, seal{})
		if sealable {
			time.Sleep(clockTick)
		}
		if err := full(); err != nil || !sealable {
			return err
		}
		s.seals.set(current, seal{found, time.Now()})
	}
	return nil
}

// set has no effect on a seal that has been dropped meanwhile.
func (s *seals) set(current *seal, next seal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*current = next
}

// Use notes an instance that runs from a release's directory, until end is called. It uses up the last full check.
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
	s.unseal(dir, 0)
	return func() { add(-1) }
}

// Refresh reports whether a release's directory needs a full check before a start that is
// near. One that might not last until then is dropped, so that the next Check makes another.
func (s *Tree) Refresh(dir string) (needed bool) { return s.unseal(dir, sealLife/2) }

// unseal drops the seals that are of some age, or still being made, and reports whether a release then lacks any.
func (s *Tree) unseal(dir string, age time.Duration) (lacks bool) {
	dirs := []string{dir}
	if s.Parts != nil {
		dirs = s.Parts(dir)
	}
	s.seals.mu.Lock()
	defer s.seals.mu.Unlock()
	for _, dir := range dirs {
		if old := s.seals.byDir[dir]; old == nil || time.Since(old.made) >= age {
			delete(s.seals.byDir, dir)
			lacks = true
		}
	}
	return lacks
}

// Forget drops the seal of a directory that is being deleted.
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
