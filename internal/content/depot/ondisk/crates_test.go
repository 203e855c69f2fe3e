package ondisk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/protocol/message"
)

func contentOf(name string) []byte { return []byte("the bytes of the file " + name) }

func packFiles(l looptest.Loop, crates *Crates, names ...string) (id digest.Sum, err error) {
	done := false
	crates.Pack(func(ctx context.Context, sink release.Sink) (*release.Manifest, error) {
		var files []crate.File
		for _, name := range names {
			file, err := crate.Add(ctx, crate.File{Name: name}, bytes.NewReader(contentOf(name)), sink)
			if files = append(files, file); err != nil {
				return nil, err
			}
		}
		return crate.Close(message.Crate{Box: message.Box{App: "radar", Name: "scans"}}, files, sink)
	}, func(made digest.Sum, failure error) { id, err, done = made, failure, true })
	l.Await(func() bool { return done })
	return id, err
}

// rottenCrate is on a machine. It has the files a, b and c, and a flipped bit in one that nobody has noticed.
func rottenCrate(t *testing.T, speed float64, rotten string) (l looptest.Loop, crates *Crates, id digest.Sum) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, dir := looptest.New(t, speed), t.TempDir()
	own, err := Open(Config{Dir: t.TempDir(), Loop: l, Self: lan.Machine(0)})
	check(err)
	crates, err = OpenCrates(Config{Dir: dir, Loop: l, Self: lan.Machine(0), URL: func(lan.Peer) string { return "" }}, own)
	check(err)
	t.Cleanup(func() { check(errors.Join(crates.Close(), own.Close())) })
	id, err = packFiles(l, crates, "c", "b", "a")
	check(err)
	check(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		stored, _ := os.ReadFile(path) // a directory has nothing
		at := bytes.Index(stored, contentOf(rotten))
		if at < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		check(err)
		_, err = file.WriteAt([]byte{stored[at] ^ 1}, int64(at))
		return errors.Join(err, file.Close())
	}))
	return l, crates, id
}

func TestAMachineFindsDamageInACrateThatNobodyReads(t *testing.T) {
	t.Parallel()
	l, crates, _ := rottenCrate(t, 100_000, "b")
	l.Await(func() bool { return len(crates.Damaged()) == 1 })
}

func TestASalvageKeepsEverySoundFile(t *testing.T) {
	t.Parallel()
	l, crates, id := rottenCrate(t, 1, "b")
	var saved *depot.Salvaged
	crates.Salvage(id, func(found depot.Salvaged, err error) {
		if saved = &found; err != nil {
			t.Error(err)
		}
	})
	l.Await(func() bool { return saved != nil })
	made := slices.DeleteFunc(crates.Releases(), func(other digest.Sum) bool { return other == id })
	if !slices.Equal(saved.Lost, []string{"b"}) || saved.Label.Box.Name != "scans" || len(made) != 1 {
		t.Fatalf("it has made %d crates, and says %+v", len(made), saved)
	}
	if _, files, err := crate.Open(crates.Source(), made[0]); err != nil || len(files) != 2 || files[0].Name != "c" || files[1].Name != "a" {
		t.Errorf("the new crate has %v: %v", files, err)
	}
}

func TestANewCrateIsNotStoredOnARottenChunkOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	l, crates, _ := rottenCrate(t, 1, "b")
	id, err := packFiles(l, crates, "d", "b")
	if errors.Is(err, release.ErrMissing) { // as a machine would, it tries again
		id, err = packFiles(l, crates, "d", "b")
	}
	if err != nil {
		t.Fatal(err)
	}
	_, files, err := crate.Open(crates.Source(), id)
	if err != nil || files[1].Copy(io.Discard, crates.Source()) != nil {
		t.Errorf("the crate counts as stored, and cannot be read: %v", err)
	}
}

func TestASalvageThatLacksTheNewestFileIsOlderThanItsCrate(t *testing.T) {
	t.Parallel()
	l, crates, id := rottenCrate(t, 1, "c")
	var saved *depot.Salvaged
	crates.Salvage(id, func(found depot.Salvaged, _ error) { saved = &found })
	l.Await(func() bool { return saved != nil })
	made := slices.DeleteFunc(crates.Releases(), func(other digest.Sum) bool { return other == id })
	if label, _, err := crate.Open(crates.Source(), made[0]); err != nil || label.Order >= saved.Label.Order {
		t.Errorf("the new label is %+v: %v", label, err)
	}
}
