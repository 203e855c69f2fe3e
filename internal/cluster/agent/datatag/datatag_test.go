package datatag

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/platform/loop/looptest"
)

func TestTagsAreReadBackAndDamagedOnesAreNotBelieved(t *testing.T) {
	dir := t.TempDir()
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err != nil {
		t.Fatal(err)
	}
	tags.Set("db", 3)
	tags.Set("db", 7)
	tags.Set("purged", 2)
	tags.Set("purged", 0)
	if err := os.MkdirAll(filepath.Join(dir, "data", "untagged"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink("5-4", filepath.Join(dir, "since", "damaged")); err != nil {
		t.Fatal(err)
	}
	if got, err := tags.All(); err != nil || !maps.Equal(got, map[string]uint64{"db": 7, "untagged": 0, "damaged": 0}) {
		t.Errorf("got %v: %v", got, err)
	}
}

func TestTagsThatCannotBeReadAreNotTakenForMissing(t *testing.T) {
	tags, err := Open(looptest.New(t, 1), t.TempDir(), "moon")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Remove(tags.tags), os.Symlink(tags.tags, tags.tags)); err != nil {
		t.Fatal(err)
	}
	if got, err := tags.All(); err == nil {
		t.Errorf("got %v", got)
	}
}

func TestAnyFlippedBitIsMended(t *testing.T) {
	const since = 1_893_463_621
	for bit := range 8 * len(Encode(since)) {
		tag := []byte(Encode(since))
		tag[bit/8] ^= 1 << (bit % 8)
		if got := Decode(string(tag)); got != since {
			t.Errorf("with bit %d flipped, it reads %d", bit, got)
		}
	}
}

func TestDataThatIsSetAsideIsOutOfUseAndKept(t *testing.T) {
	dir := t.TempDir()
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	if err != nil {
		t.Fatal(err)
	}
	for _, kinds := range [][]string{{"data", "volumes"}, {"data"}} {
		for _, kind := range kinds {
			if err := os.MkdirAll(filepath.Join(dir, kind, "db", "rows"), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		if err := tags.setAside("db"); err != nil {
			t.Fatal(err)
		}
	}
	inUse, _ := filepath.Glob(filepath.Join(dir, "*", "db", "rows"))
	kept, _ := filepath.Glob(filepath.Join(dir, "aside", "db", "*", "*", "rows"))
	if len(inUse) != 0 || len(kept) != 3 {
		t.Errorf("in use: %v; kept: %v", inUse, kept)
	}
}

func TestAnEmptiedDiskNeedNotBeMoved(t *testing.T) {
	dir := t.TempDir()
	tags, err := Open(inline{looptest.New(t, 1)}, dir, "moon")
	found := filepath.Join(dir, "data", "db", "lost+found")
	if err := errors.Join(err, os.MkdirAll(found, 0o700), tags.setAside("db")); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(found); err != nil {
		t.Error(err)
	}
}
