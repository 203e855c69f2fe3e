package appdir

import (
	"os"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// Recycle implements agent.Recycler. The spare's directory moves on the loop, as in Retain.
func (s *Tree) Recycle(app string, spare, next digest.Sum) (taken bool) {
	from, dir := s.ReleaseFor(app, spare), s.ReleaseFor(app, next)
	if _, err := os.Lstat(dir); err == nil || !s.Recycles || s.preparing[from] != nil || s.preparing[dir] != nil {
		return false
	}
	s.Forget(from)
	trash := s.newTrash()
	if os.Rename(from, trash) != nil { // it may never have been laid out here
		return false
	}
	s.spares.Store(dir, release.Laid{Release: spare, Dir: trash})
	return true
}

// Spare is the tree that the install of a directory may take files from, or the zero value.
func (s *Tree) Spare(dir string) release.Laid {
	stored, _ := s.spares.Load(dir)
	spare, _ := stored.(release.Laid)
	return spare
}

// dropSpare deletes what an install has left of it.
func (s *Tree) dropSpare(dir string) {
	if spare := s.Spare(dir); spare.Dir != "" {
		s.spares.Delete(dir)
		s.loop.Go(func() { s.Warn("cannot delete a release", release.Remove(spare.Dir)) }, func() {})
	}
}
