package container

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

func TestASolidZipJoinsAllButItsLargeMembersAndItsArchives(t *testing.T) {
	files := patchtest.Files{"large": patchtest.Random(1, apartFrom), "inner.jar": samples(t, 1, 300)[Zip], "empty": nil}
	for i := range 3 * solidBatch {
		files[fmt.Sprint("class", i)] = patchtest.Text(uint64(i), i)
	}
	files["too long to join"] = make([]byte, mostJoined+1)
	parts := reopen(t, Solid, patchtest.Zip(t, files))
	if len(parts) != solidParts+2 || !bytes.Contains(parts[solidText], files["class300"]) || len(parts[solidText]) > mostJoined {
		t.Errorf("it has %d parts, or the wrong text", len(parts))
	}
}

func TestOddZipsComeBackFromBeingSolid(t *testing.T) {
	zip := samples(t, 1, 3000)[Zip]
	damaged := slices.Clone(zip)
	copy(damaged[100:], "not a deflate stream")
	for name, data := range map[string][]byte{
		"a launcher": slices.Concat([]byte("#!/bin/sh\n"), zip), "zip64": zip64([]byte("contents")), "a damaged member": damaged, "no members": patchtest.Zip(t, nil),
	} {
		if reopen(t, Solid, data) == nil {
			t.Errorf("%s: it was not opened", name)
		}
	}
}

func TestASolidZipKeepsToTheLimitOnItsText(t *testing.T) {
	zip := patchtest.Zip(t, patchtest.Files{"a": make([]byte, 60_000), "b": make([]byte, 60_000)})
	opener := Opener{Version: version.Newest, Store: scratch.New("", 1<<20), Limit: 100_000}
	if _, err := opener.Open(Solid, bytes.NewReader(zip)); !errors.Is(err, ErrUnsuitable) {
		t.Errorf("it gave %v", err)
	}
}

func FuzzCloseSolid(f *testing.F) {
	parts := reopen(f, Solid, samples(f, 1, 200)[Zip])
	f.Add(parts[0], parts[1], parts[2], parts[3], parts[4])
	f.Fuzz(func(t *testing.T, skeleton, index, text, recipes, apart []byte) {
		closer := Closer{Version: version.Newest, Store: scratch.New("", 1<<30)}
		defer closer.Store.Close()
		var parts []scratch.Blob
		for _, part := range [][]byte{skeleton, index, text, recipes, apart} {
			parts = append(parts, bytes.NewReader(part))
		}
		if err := closer.Close(t.Context(), io.Discard, Solid, parts); err != nil && !errors.Is(err, ErrUnsuitable) {
			t.Fatal(err)
		}
	})
}
