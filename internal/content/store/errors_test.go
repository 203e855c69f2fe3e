package store

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
)

func TestAReleaseOutlivesATimeInWhichItCannotBeRead(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, s *Store, m *release.Manifest) (undo func()){
		"reads of its pack fail": func(t *testing.T, s *Store, _ *release.Manifest) func() {
			p, readable := s.packs[0], s.packs[0].file
			var err error
			p.file, err = os.OpenFile(p.path, os.O_WRONLY, 0)
			ok(t, err)
			return func() {
				ok(t, p.file.Close())
				p.file = readable
			}
		},
		"reads of its manifest fail": func(t *testing.T, s *Store, m *release.Manifest) func() {
			path, away := s.manifestPath(m.ID()), filepath.Join(t.TempDir(), "manifest")
			ok(t, os.Rename(path, away))
			ok(t, os.Mkdir(path, 0o700))
			return func() {
				ok(t, os.Remove(path))
				ok(t, os.Rename(away, path))
			}
		},
		"a chunk reads wrong": func(t *testing.T, s *Store, _ *release.Manifest) func() {
			return flip(t, s.packDir, noise(2)[:64])
		},
		"its manifest reads wrong": func(t *testing.T, s *Store, m *release.Manifest) func() {
			return flip(t, s.manifestDir, m.Chunks()[0].Sum[:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			first := open(t, dir)
			m := add(t, first, 1, 2)
			add(t, first, 3)
			ok(t, first.Close())
			s := open(t, dir)

			undo := harm(t, s, m)
			s.Scrub(t.Context(), 1<<30)
			if s.Audit(); s.Has(m.ID()) {
				t.Error("nothing asks for the release to be mended")
			}
			_ = collect(s, m)
			undo()

			restarted := open(t, filestest.Crash(t, dir))
			if _, complete := s.Audit(); !complete || !s.Has(m.ID()) || !whole(s, m) || !whole(restarted, m) {
				t.Fatalf("the release is lost: %v, and after a restart %v", s.Damaged(), restarted.Damaged())
			}
			if ok(t, collect(s, m)); filestest.Allocated(dir) > 2*fileSize+50_000 {
				t.Error("the garbage beside it was never freed")
			}
		})
	}
}

func flip(t *testing.T, dir string, content []byte) (undo func()) {
	filestest.Damage(t, dir, content)
	return func() { filestest.Damage(t, dir, append([]byte{content[0] ^ 1}, content[1:]...)) }
}
