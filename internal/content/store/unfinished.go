package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// Unfinished is the releases that are still arriving, as a directory of their manifests.
type Unfinished struct{ dir string }

// Keep spares a release's chunks from sweeps, until it is committed or
// Drop gives it up. Unlike a Lease it outlives the process, and spares nothing else.
func (u Unfinished) Keep(m *release.Manifest) error {
	if err := files.MakeDir(u.dir); err != nil {
		return err
	}
	return files.Replace(filepath.Join(u.dir, m.ID().String()), m.Encode(), 0o600)
}

// Renew says that more of a release has come. It does nothing for one that is not kept.
func (u Unfinished) Renew(id digest.Sum) {
	_ = os.Chtimes(filepath.Join(u.dir, id.String()), time.Time{}, time.Now())
}

// Drop gives up the releases that were last kept or renewed before a time, but for some. It reports whether there were any, and whether any are left.
func (u Unfinished) Drop(before time.Time, spared ...digest.Sum) (dropped, left bool) {
	for _, path := range u.paths() {
		isSpared := slices.ContainsFunc(spared, func(id digest.Sum) bool { return id.String() == filepath.Base(path) })
		if info, err := os.Stat(path); isSpared || err == nil && !info.ModTime().Before(before) {
			left = true
		} else if os.Remove(path) == nil {
			dropped = true
		}
	}
	return dropped, left
}

// paths lists their manifests. One that cannot be listed or read costs only its upload's progress.
func (u Unfinished) paths() (paths []string) {
	entries, _ := os.ReadDir(u.dir)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(u.dir, entry.Name()))
	}
	return paths
}

func useUnfinished(s *Store) (failed error) {
	for _, path := range s.Unfinished.paths() {
		data, _ := os.ReadFile(path)
		if m, err := s.Decode(data); err == nil {
			failed = errors.Join(failed, s.useAll(m))
		}
	}
	return failed
}
