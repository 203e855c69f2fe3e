package appdir

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// startInodes is more than the files of one start. Twice as many are kept spare.
const startInodes = 16

// CheckRoom implements agent.RoomChecker. Bytes need no check, since a start has the ballast.
func (s *Tree) CheckRoom(done func(error)) {
	var err error
	s.loop.Go(func() {
		var usage syscall.Statfs_t
		if syscall.Statfs(s.Own(), &usage) == nil && usage.Files > 0 { // some file systems have no count
			err = s.checkInodes(usage.Ffree)
		}
	}, func() { done(err) })
}

// checkInodes gives up the spare ones if too few are free, and fails all the same:
// only the next check shows whether whatever used up the rest has taken these too.
func (s *Tree) checkInodes(free uint64) error {
	spare := s.Own("spare-inodes")
	if free < startInodes {
		s.Warn("cannot free the spare inodes", os.RemoveAll(spare))
		return fmt.Errorf("the disk has only %d inodes free: %w", free, syscall.ENOSPC)
	}
	if free > 8*startInodes && os.Mkdir(spare, 0o700) == nil {
		for i := range 2 * startInodes {
			s.Warn("cannot keep an inode spare", os.WriteFile(s.Own("spare-inodes", strconv.Itoa(i)), nil, 0o600))
		}
	}
	return nil
}
