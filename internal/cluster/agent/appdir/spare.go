package appdir

import (
	"os"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// Recycle implements agent.Recycler. It takes nothing if the app's spare tree will do as well.
// The directory moves on the loop, as in Retain.
func (s *Tree) Recycle(app string, old, next digest.Sum) (taken bool) {
	from, dir := s.ReleaseFor(app, old), s.ReleaseFor(app, next)
	if s.spares == nil || s.spares.isStocked(app) || exists(dir) || s.preparing[from] != nil || s.preparing[dir] != nil {
		return false
	}
	s.Forget(from)
	trash := s.newTrash()
	if os.Rename(from, trash) != nil { // it may never have been laid out here
		return false
	}
	s.given.Store(dir, s.spares.newSpare(release.Laid{Release: old, Dir: trash}))
	return true
}

// KeepSpare implements agent.Recycler.
func (s *Tree) KeepSpare(app string, wanted agent.Spare) {
	if s.spares != nil {
		s.spares.want(app, wanted)
	}
}

// DropSpares implements agent.Recycler.
func (s *Tree) DropSpares() {
	if s.spares != nil {
		s.spares.giveWay()
	}
}

// giveSpare lets the install of a new directory have its app's spare tree.
func (s *Tree) giveSpare(app, dir string) {
	if _, given := s.given.Load(dir); !given && s.spares != nil && s.spares.byApp[app] != nil && !exists(dir) {
		s.given.Store(dir, s.spares.take(app))
	}
}

// Spare is the tree that the install of a directory may use up, or the zero value. It is called off the loop.
func (s *Tree) Spare(dir string) release.Laid {
	stored, given := s.given.Load(dir)
	if !given {
		return release.Laid{}
	}
	taken := stored.(*spare)
	taken.work.Wait()
	// It is about to stop being what its name says.
	unnamed := taken.Dir + unnamedSuffix
	if os.Rename(taken.Dir, unnamed) != nil {
		return release.Laid{}
	}
	taken.Dir = unnamed
	return taken.Laid
}

// dropSpare deletes what an install has left of it.
func (s *Tree) dropSpare(dir string) {
	if stored, given := s.given.LoadAndDelete(dir); given {
		s.spares.discard(stored.(*spare))
	}
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
