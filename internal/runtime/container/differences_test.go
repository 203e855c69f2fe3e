package container

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

// bulk is a file that makes its layer large enough to be a base.
func bulk(name string, seed byte) it.Entry {
	data := make([]byte, 1400<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return it.File(name, string(data))
}

// stored is an image as an agent has it: in chunks, with no layer compressed.
func stored(layers ...[]byte) *image.Image {
	files, store := filetree.Tree{}, &releasetest.Memory{}
	for name, data := range (it.Image{Layers: layers}).Docker() {
		files[name] = filetree.OfChunks(must(release.Split(data, store)), store)
	}
	return must(image.Read(files))[0]
}

// lay stacks an image as a release of some name, and gives its layers' files.
func lay(l *launcher, name string, i *image.Image) (unpacked, []string, error) {
	dir := l.Release(digest.Of([]byte(name)))
	stack := filepath.Join(dir, stackDir)
	must(0, os.MkdirAll(stack, 0o700))
	err := l.stackLayers(digest.Sum{}, i, stack)
	return stacked(stack, len(layersOf(dir))), layersOf(dir), err
}

func shown(l *launcher, stack unpacked) (found map[string]string) {
	must(0, l.view(stack, func(root string) (err error) {
		found, err = listing(root)
		return err
	}))
	return found
}

func TestOnlyALayersChangedFilesAreWritten(t *testing.T) {
	l := newRig(t).newLauncher()
	lower, large := it.Layer(it.File("lib/old", "o")), bulk("lib/large", 1)
	late := large
	late.Content = large.Content[:len(large.Content)-1] + "!"
	_, first, err := lay(l, "1", stored(lower, it.Layer(large, it.File("lib/same", "s"), it.File("lib/edited", "1"), it.File("gone", "g"))))
	must(0, err)
	edited := stored(lower, it.Layer(large, it.File("lib/same", "s"), it.File("lib/edited", "2")), it.Layer(it.File("top", "t")))
	_, second, err := lay(l, "2", edited)
	if err != nil || len(second) != 4 || second[1] != first[1] {
		t.Fatalf("%v does not lie on %v: %v", second, first, err)
	}
	if written := slices.Sorted(maps.Keys(must(listing(second[2])))); !slices.Equal(written, []string{"", "/gone", "/lib", "/lib/edited"}) {
		t.Errorf("the new layer has %q", written)
	}
	if key, _, _ := strings.Cut(filepath.Base(filepath.Dir(second[2])), "."); key == layerKey(edited, 1, 2) {
		t.Error("release 3.1 would take it for the whole layer")
	}
	if _, again, _ := lay(l, "another app's", edited); !slices.Equal(again, second) {
		t.Errorf("it was unpacked again, as %v", again)
	}

	stack, third, err := lay(l, "3", stored(lower, it.Layer(late)))
	if err != nil || len(third) != 2 || !strings.HasSuffix(shown(l, stack)["/lib/large"], late.Content) {
		t.Errorf("a layer that has no use for the base is %v: %v", third, err)
	}

	must(0, os.RemoveAll(l.Release(digest.Of([]byte("1")))))
	l.sweepLayers()
	if err := l.checkLayers(second); err != nil {
		t.Errorf("the base went with its own release: %v", err)
	}
	must(0, os.WriteFile(first[1]+"/lib/same", []byte("x"), 0))
	stack, _, err = lay(l, "mended", edited)
	if err != nil || !strings.HasSuffix(shown(l, stack)["/lib/same"], " s") {
		t.Errorf("a damaged base is still shown: %v", err)
	}
}

// edit is what a later build might make of a layer's entries.
func edit(random *rand.Rand, entries []it.Entry) []it.Entry {
	entries = slices.Clone(entries)
	for range random.IntN(4) {
		at := random.IntN(len(entries))
		switch entry := &entries[at]; random.IntN(7) {
		case 0:
			entry.Uid++
		case 1:
			entry.Mode ^= 0o4010
		case 2:
			entry.ModTime = time.Unix(77, 0)
		case 3:
			entry.Content = strings.Repeat("x", len(entry.Content))
		case 4:
			entries = slices.Delete(entries, at, at+1)
		default:
			entries = slices.Insert(entries, at, drawEntries(random, 1)...)
		}
	}
	return entries
}

func TestALayerOnABaseShowsWhatOneTreeWould(t *testing.T) {
	const rounds = 80
	l, onBases := newRig(t).newLauncher(), 0
	large := bulk("large", 1)
	for round := range uint64(rounds) {
		random := rand.New(rand.NewPCG(round, 2))
		lower, entries := drawLayers(random, random.IntN(3)), drawEntries(random, 4+random.IntN(5))
		_, _, _ = lay(l, "old", stored(append(slices.Clip(lower), it.Layer(append(entries, large)...))...))
		if round%4 == 0 {
			lower = drawLayers(random, random.IntN(3))
		}
		next := stored(slices.Concat(lower, [][]byte{it.Layer(append(edit(random, entries), large)...)}, drawLayers(random, random.IntN(2)))...)
		whole := filepath.Join(t.TempDir(), "root")
		unsound := next.Unpack(whole)
		stack, layers, problem := lay(l, "new", next)
		if (unsound == nil) != (problem == nil) {
			t.Fatalf("round %d: in one tree %v, and stacked %v", round, unsound, problem)
		}
		if unsound == nil {
			if got, want := shown(l, stack), must(listing(whole)); !maps.Equal(got, want) {
				t.Fatalf("round %d: the stack has\n%.60v\nand one tree\n%.60v", round, got, want)
			}
			onBases += len(layers) - len(next.Layers)
		}
		for _, dir := range []string{whole, l.Release(digest.Of([]byte("old"))), l.Release(digest.Of([]byte("new")))} {
			must(0, os.RemoveAll(dir))
		}
		l.sweepLayers()
	}
	if onBases < rounds/8 {
		t.Errorf("only %d layers lay on a base", onBases)
	}
}
