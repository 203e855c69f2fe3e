package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/cluster/agent/origin"
)

func TestOnlyADirectoryThatMayBeInUseElsewhereIsACopy(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	expect := func(what string, place origin.Place, copied bool) {
		t.Helper()
		if place.Copied() != copied {
			t.Errorf("%s: copied should be %v", what, copied)
		}
	}
	dir, second, link := t.TempDir(), filepath.Join(t.TempDir(), "second"), filepath.Join(t.TempDir(), "link")
	first := origin.Place{Dir: dir, Cards: []string{"a", "b"}}
	expect("a new directory", first, false)
	must(first.Claim())
	expect("a restart", first, false)
	expect("one card replaced", origin.Place{Dir: dir, Cards: []string{"b", "c"}}, false)
	expect("in a container", origin.Place{Dir: dir}, false)
	expect("a disk image", origin.Place{Dir: dir, Cards: []string{"c"}}, true)
	must(os.Symlink(dir, link))
	expect("another name for it", origin.Place{Dir: link, Cards: first.Cards}, false)

	must(os.CopyFS(second, os.DirFS(dir)))
	copied := origin.Place{Dir: second, Cards: first.Cards}
	expect("a copy on one computer", copied, true)
	must(os.RemoveAll(dir))
	expect("a move on one computer", copied, false)

	copied.Cards = []string{"c"}
	must(copied.Claim())
	expect("once it is claimed", copied, false)
}

func TestNoFlippedBitMakesADirectoryACopy(t *testing.T) {
	place := origin.Place{Dir: t.TempDir(), Cards: []string{"02:00:00:00:00:01"}}
	path := filepath.Join(place.Dir, "origin")
	claimed := place.Claim()
	data, err := os.ReadFile(path)
	if claimed != nil || err != nil {
		t.Fatal(claimed, err)
	}
	for at := range data {
		data[at] ^= 1
		if err := os.WriteFile(path, data, 0o600); err != nil || place.Copied() {
			t.Fatalf("with byte %d flipped, it is a copy, or: %v", at, err)
		}
		data[at] ^= 1
	}
}
