package release_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/knownbug"
)

var umasks = []fs.FileMode{0o022, 0o002, 0o027, 0o007, 0o077, 0}

// checkOut writes one commit's files under a umask, and a login in version control's file, if one is named.
func checkOut(t *testing.T, umask fs.FileMode, own string) string {
	t.Helper()
	dir := t.TempDir()
	files := map[string]string{"app/run": "#!/bin/sh", "app/site/index.html": "hello"}
	gitInit, ofGit := map[string][]string{".git/config": {"init"}, ".git": {"init", "--separate-git-dir", t.TempDir()}}[own]
	if own != "" && !ofGit {
		files[own] = "the login of " + dir
	}
	var err error
	for name, text := range files {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600))
	}
	if ofGit {
		for _, args := range [][]string{gitInit, {"add", "."}, {"config", "user.name", "the login of " + dir}} {
			err = errors.Join(err, exec.Command("git", append([]string{"-C", dir}, args...)...).Run())
		}
	}
	err = errors.Join(err, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry.IsDir() || entry.Name() == "run" {
			return os.Chmod(path, 0o777&^umask)
		}
		return os.Chmod(path, 0o666&^umask)
	}))
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func manifestAt(t *testing.T, path string) *release.Manifest {
	t.Helper()
	m, err := release.Read(t.Context(), path, release.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestOneCommitIsOneReleaseFromAnyCheckout(t *testing.T) {
	exported := checkOut(t, 0o022, "")
	for _, own := range []string{".git/config", ".git", ".hg/hgrc", ".svn/wc.db"} {
		for _, umask := range umasks {
			for _, artifact := range []string{".", "app"} {
				got, usual := manifestAt(t, filepath.Join(checkOut(t, umask, own), artifact)), manifestAt(t, filepath.Join(exported, artifact))
				want := usual
				if umask == 0o077 && !strings.HasPrefix(own, ".git") { // any of its files may be private
					want = manifestAt(t, filepath.Join(checkOut(t, umask, ""), artifact))
				}
				if got.ID() != want.ID() || !got.DiffersOnlyByCheckout(usual.ID()) || !usual.DiffersOnlyByCheckout(got.ID()) {
					t.Errorf("%s beside %s under umask %03o has %+v", artifact, own, umask, got.Entries())
				}
			}
		}
	}
	archive := filepath.Join(t.TempDir(), "all.tar")
	if err := exec.Command("tar", "-cf", archive, "-C", checkOut(t, 0o022, "app/.git/config"), ".").Run(); err != nil {
		t.Fatal(err)
	}
	if got := manifestAt(t, archive); got.ID() != manifestAt(t, exported).ID() {
		t.Errorf("a checkout's archive has %+v", got.Entries())
	}
}

func TestAnUntrackedFileStaysPrivateUnderUmask077(t *testing.T) {
	for _, artifact := range []string{".", "app"} {
		read := func(umask fs.FileMode) *release.Manifest {
			dir := filepath.Join(checkOut(t, umask, ".git/config"), artifact)
			if err := errors.Join(os.WriteFile(dir+"/.pgpass", nil, 0o600), os.Chmod(dir+"/.pgpass", 0o666&^umask)); err != nil {
				t.Fatal(err)
			}
			return manifestAt(t, dir)
		}
		strict, usual := read(0o077), read(0o022)
		if entry, _ := strict.Find(".pgpass"); entry.Mode != 0o600 {
			t.Errorf("in %s, it is shipped as %04o", artifact, entry.Mode)
		}
		if !strict.DiffersOnlyByCheckout(usual.ID()) || !usual.DiffersOnlyByCheckout(strict.ID()) {
			t.Errorf("in %s, a build under another umask is a change", artifact)
		}
	}
}

func TestAChosenModeIsKeptAndIsAChange(t *testing.T) {
	before := manifestAt(t, checkOut(t, 0o002, ".git/config"))
	for _, mode := range []fs.FileMode{0o600, 0o755, 0o444} {
		dir := checkOut(t, 0o002, ".git/config")
		if err := os.Chmod(dir+"/app/site/index.html", mode); err != nil {
			t.Fatal(err)
		}
		after := manifestAt(t, dir)
		if entry, _ := after.Find("app/site/index.html"); entry.Mode != uint32(mode) || before.DiffersOnlyByCheckout(after.ID()) || after.DiffersOnlyByCheckout(before.ID()) {
			t.Errorf("mode %o is read as %o, or taken for a umask's", mode, entry.Mode)
		}
	}
}

func TestAReleaseThatKeptItsCheckoutIsKnownInAnyOther(t *testing.T) {
	for _, first := range umasks {
		stored, err := release.OpenVerbatim(t.Context(), checkOut(t, first, ".git/config"))
		if err != nil {
			t.Fatal(err)
		}
		defer stored.Close()
		for _, second := range umasks {
			if _, kept := stored.Find(".git/config"); !kept || !stored.DiffersOnlyByCheckout(manifestAt(t, checkOut(t, second, "")).ID()) {
				t.Errorf("from umask %03o to %03o, it differs", first, second)
			}
		}
	}
}

func TestASubmoduleMayHaveAnotherUmask(t *testing.T) {
	read := func(outer, inner fs.FileMode) *release.Manifest {
		dir := checkOut(t, outer, ".git/config")
		if err := os.Rename(checkOut(t, inner, ".git"), filepath.Join(dir, "app", "vendor")); err != nil {
			t.Fatal(err)
		}
		return manifestAt(t, dir)
	}
	want := read(0o022, 0o022).ID()
	for _, outer := range umasks {
		for _, inner := range umasks {
			if got := read(outer, inner); got.ID() != want {
				t.Errorf("under umasks %03o and %03o, it has %+v", outer, inner, got.Entries())
			}
		}
	}
}

func TestAModeThatNoUmaskOfTheCheckoutGivesIsKept(t *testing.T) {
	dir := checkOut(t, 0o022, ".git/config")
	if err := errors.Join(os.Chmod(dir+"/app/site", 0o777|fs.ModeSticky), os.Chmod(dir+"/app/site/index.html", 0o660), os.Chmod(dir+"/app/run", 0o774)); err != nil {
		t.Fatal(err)
	}
	for path, want := range map[string]uint32{"app/site": 0o1777, "app/site/index.html": 0o660, "app/run": 0o774} {
		if entry, _ := manifestAt(t, dir).Find(path); entry.Mode != want {
			t.Errorf("%s is shipped as %04o", path, entry.Mode)
		}
	}
}

func TestClosingOneFileOfAFolderIsAChange(t *testing.T) {
	closed := manifestAt(t, checkOut(t, 0o022, ""))
	for path, mode := range map[string]fs.FileMode{"app/run": 0o777, "app/site": 0o775, "app/site/index.html": 0o664} {
		dir := checkOut(t, 0o022, "")
		if err := os.Chmod(filepath.Join(dir, path), mode); err != nil {
			t.Fatal(err)
		}
		if open := manifestAt(t, dir); open.DiffersOnlyByCheckout(closed.ID()) || closed.DiffersOnlyByCheckout(open.ID()) {
			t.Errorf("%04o on %s is taken for a umask's", mode, path)
		}
	}
}

func TestLimitACommittedFileStaysPrivateUnderUmask077(t *testing.T) {
	entry, _ := manifestAt(t, checkOut(t, 0o077, ".git/config")).Find("app/site/index.html")
	knownbug.Shows(t, func() error {
		if entry.Mode != 0o600 {
			return fmt.Errorf("it is shipped as %04o", entry.Mode)
		}
		return nil
	})
}

func TestACommittedPrivateKeyIsNotOpenedToAll(t *testing.T) {
	dir := checkOut(t, 0o077, ".git/config")
	key := filepath.Join(dir, "app/site/index.html")
	for _, text := range []string{"-----BEGIN OPENSSH PRIVATE KEY-----\n", `{"private_key": "-----BEGIN PRIVATE KEY-----\n`} {
		if err := errors.Join(os.Chmod(key, 0o600), os.WriteFile(key, []byte(text+strings.Repeat("b3Bl", 16)), 0o600)); err != nil {
			t.Fatal(err)
		}
		for _, mode := range []fs.FileMode{0o600, 0o400, 0o644} {
			err := os.Chmod(key, mode)
			if err == nil {
				_, err = release.Read(t.Context(), dir, release.Discard)
			}
			if errors.Is(err, release.ErrInvalid) != (mode == 0o600) {
				t.Errorf("%q with the mode %o: %v", text, mode, err)
			}
		}
	}
}
