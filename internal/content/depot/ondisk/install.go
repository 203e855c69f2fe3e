package ondisk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/urgency"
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
		m, err := d.asInstalled(id)
		if err != nil {
			return err
		}
		if err := d.makeExact(id, dir, m); err != nil {
			return err
		}
		return handOver(dir, m, uid, gid)
	})
}

func (d *Depot) makeExact(id digest.Sum, dir string, m *release.Manifest) error {
	defer manifestCopies{d}.keep(id)
	// A check is never paused, since a replica may be down until it ends.
	extra, err := release.Verify(d.ctx, dir, m, d.store.Proofs.Matches)
	linked := errors.Is(err, release.ErrLinked)
	if err != nil && !linked || removeAll(dir, extra) != nil {
		if _, absent := os.Lstat(dir); absent == nil { // the same wrong bytes must not be written twice
			d.store.Reread(m)
		}
		return d.rewrite(id, dir, m, release.Kept{})
	}
	if linked { // as release 3.1 laid it out. Most apps run on that, so a disk with no room for a copy stops none.
		_ = d.rewrite(id, dir, m, release.Kept{})
	}
	return nil
}

// Share is Install with the modes of AsShared, in a dir that anyone may enter. With a keptDir,
// where Share has put some release, it first lays dir out anew beside that, as Derive does.
func (d *Depot) Share(id digest.Sum, dir string, kept digest.Sum, keptDir string) error {
	defer d.store.Hold(id)()
	defer d.installs.take(dir)()
	return d.withMending([]digest.Sum{id}, func() error {
		m, err := d.asShared(id)
		if err != nil {
			return err
		}
		if keptDir != "" {
			if old, err := d.asShared(kept); err == nil { // makeExact meets any failure again
				_ = d.rewrite(id, dir, m, release.Kept{Dir: keptDir, Manifest: old, Intact: func(release.Entry) bool { return true }})
			}
		}
		if err := d.makeExact(id, dir, m); err != nil {
			return err
		}
		if info, err := os.Stat(dir); err != nil || info.Mode().Perm() == 0o555 {
			return err
		}
		return os.Chmod(dir, 0o555)
	})
}

func (d *Depot) asShared(id digest.Sum) (*release.Manifest, error) {
	m, err := d.store.Manifest(id)
	if err != nil {
		return nil, err
	}
	return m.AsShared()
}

// Derive lays a release out in a new dir, as Install would, beside a tree that Install has laid out. The files that kept has
// too keep their times, and may be clones. A spare, if there is one, is amended and becomes dir. It checks no file of either, so Install must follow.
func (d *Depot) Derive(id digest.Sum, dir string, kept, spare release.Laid, uid, gid int) error {
	defer d.store.Hold(id)()
	defer d.installs.take(dir)()
	m, err := d.asInstalled(id)
	if err != nil {
		return err
	}
	beside := asKept(d, kept)
	if amend(d, id, dir, m, asKept(d, spare), beside) != nil {
		if spare.Dir != "" {
			_ = release.Remove(spare.Dir) // it only costs room
		}
		if err := d.rewrite(id, dir, m, beside); err != nil {
			return err
		}
	}
	return handOver(dir, m, uid, gid)
}

// asKept has no Manifest if the release is not here. Its files are then written.
func asKept(d *Depot, tree release.Laid) release.Kept {
	kept := release.Kept{Dir: tree.Dir, Intact: isIntact}
	if tree.Dir != "" {
		kept.Manifest, _ = d.asInstalled(tree.Release)
	}
	return kept
}

// isIntact reports whether an installed file is one that its app cannot write to.
func isIntact(entry release.Entry) bool { return entry.Mode&0o022 == 0 && !isHandedOver(entry) }

// writing has a tree ask for its room first. That stays promised until written is called.
func writing(d *Depot, urgent bool, kept release.Kept) (_ release.Writing, written func()) {
	end := func() {}
	admit := func(bytes int64) (err error) {
		end, err = d.Admission.admit(urgent, bytes, 0)
		return err
	}
	return release.Writing{Source: d.store, Kept: kept, Admit: admit}, func() { end() }
}

// amend makes a spare tree into dir, which is then closed to other users, and has the time at which it was laid out.
func amend(d *Depot, id digest.Sum, dir string, m *release.Manifest, spare, kept release.Kept) error {
	if spare.Manifest == nil {
		return store.ErrNoManifest
	}
	ctx, end := d.work(d.ctx, id.Short())
	defer end()
	how, written := writing(d, d.IsUrgent(id.Short()), kept)
	defer written()
	if err := release.Amend(ctx, spare, m, how); err != nil {
		return err
	}
	if err := errors.Join(os.Chmod(spare.Dir, 0o700), os.Chtimes(spare.Dir, time.Time{}, time.Now())); err != nil {
		return err
	}
	return os.Rename(spare.Dir, dir)
}

func (d *Depot) asInstalled(id digest.Sum) (*release.Manifest, error) {
	m, err := d.store.Manifest(id)
	if err != nil {
		return nil, err
	}
	return m.AsInstalled()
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
		ctx, end := d.work(d.ctx, id.Short())
		defer end()
		source := &watchedSource{Source: d.store, ctx: ctx}
		err = use(filetree.Release(m, source))
		if failure := source.failure.Load(); failure != nil {
			return *failure
		}
		return err
	})
}

type watchedSource struct {
	release.Source
	ctx     context.Context
	failure atomic.Pointer[error]
}

func (s *watchedSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	urgency.Of(s.ctx).Yield(s.ctx)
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

// rewrite leaves the old files in place until the new ones are whole. It keeps the directories, since an instance may be running from them.
func (d *Depot) rewrite(id digest.Sum, dir string, m *release.Manifest, kept release.Kept) error {
	ctx, end := d.work(d.ctx, id.Short())
	defer end()
	draft := filepath.Clean(dir) + ".draft"
	if err := release.Remove(draft); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(draft), 0o755), os.Mkdir(draft, 0o700)); err != nil {
		return err
	}
	_, absent := os.Lstat(dir)
	how, written := writing(d, absent == nil || d.IsUrgent(id.Short()), kept) // an app may be down until its files are mended
	defer written()
	err := release.WriteBeside(ctx, draft, m, how)
	if err == nil {
		err = files.Merge(draft, dir)
	}
	if err != nil {
		return errors.Join(err, release.Remove(draft))
	}
	return nil
}

// isHandedOver reports whether an entry has a use that only its owner can make of it.
func isHandedOver(entry release.Entry) bool {
	const readOrRun = 0o5
	return entry.Mode>>6&readOrRun&^entry.Mode != 0
}

// handOver leaves alone what is right already, so that its ctime stays.
func handOver(dir string, m *release.Manifest, uid, gid int) error {
	if uid < 0 && gid < 0 {
		return nil
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	for _, entry := range m.Entries() {
		if isHandedOver(entry) && !isOwned(root, entry.Path, uid, gid) {
			err = errors.Join(err, root.Lchown(entry.Path, uid, gid))
		}
	}
	return errors.Join(err, root.Close())
}

func isOwned(root *os.Root, name string, uid, gid int) bool {
	info, err := root.Lstat(name)
	if err != nil {
		return false
	}
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid) == uid && int(stat.Gid) == gid
}
