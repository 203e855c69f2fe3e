package ondisk

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// Install makes dir hold exactly a release's files, reading every byte to be
// sure. It blocks, and may be called off the loop.
//
// Modes are those of AsInstalled. What only its owner could
// use is given to uid and gid, unless they are -1, and the rest stays this
// process's, so that an app can read its release and need not own it.
// A dir that it makes is closed to other users, for the caller to open.
func (d *Depot) Install(id digest.Sum, dir string, uid, gid int) error {
	defer d.store.Hold(id)()
	defer d.installs.take(dir)()
	return d.withMending([]digest.Sum{id}, func() error {
		m, err := d.store.Manifest(id)
		if err != nil {
			return err
		}
		if m, err = m.AsInstalled(); err != nil {
			return err
		}
		extra, err := release.Verify(d.ctx, dir, m)
		if err != nil || removeAll(dir, extra) != nil {
			if err := d.rewrite(dir, m); err != nil {
				return err
			}
		}
		return handOver(dir, m, uid, gid)
	})
}

// Read lets use read a release in place. If that meets damage, use is called again once
// it is mended, or Read fails, so that nothing is concluded from files that were not whole.
// It blocks, and may be called off the loop.
func (d *Depot) Read(id digest.Sum, use func(filetree.Tree) error) error {
	defer d.store.Hold(id)()
	return d.withMending([]digest.Sum{id}, func() error {
		m, err := d.store.Manifest(id)
		if err != nil {
			return err
		}
		source := &watchedSource{Source: d.store}
		err = use(filetree.Release(m, source))
		if failure := source.failure.Load(); failure != nil {
			return *failure
		}
		return err
	})
}

type watchedSource struct {
	release.Source
	failure atomic.Pointer[error]
}

func (s *watchedSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	buf, err := s.Source.Append(buf, chunk)
	if failure := err; err != nil {
		s.failure.Store(&failure)
	}
	return buf, err
}

// removeAll stays inside dir even if a running app swaps a directory for a link.
func removeAll(dir string, names []string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, files.RemoveIn(root, name))
	}
	return errors.Join(err, root.Close())
}

// rewrite leaves the old files in place until the new ones are whole.
func (d *Depot) rewrite(dir string, m *release.Manifest) error {
	draft := filepath.Clean(dir) + ".draft"
	if err := release.Remove(draft); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(draft), 0o755), os.Mkdir(draft, 0o700)); err != nil {
		return err
	}
	err := release.Write(d.ctx, draft, m, d.store)
	if err == nil {
		err = release.Remove(dir)
	}
	if err != nil {
		return errors.Join(err, release.Remove(draft))
	}
	return os.Rename(draft, dir)
}

func handOver(dir string, m *release.Manifest, uid, gid int) error {
	if uid < 0 && gid < 0 {
		return nil
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	const readOrRun = 0o5
	for _, entry := range m.Entries() {
		if entry.Mode>>6&readOrRun&^entry.Mode != 0 {
			err = errors.Join(err, root.Lchown(entry.Path, uid, gid))
		}
	}
	return errors.Join(err, root.Close())
}
