package patch

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	gopath "path"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/gzip"
	"pgregory.net/rapid"

	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

type Files = patchtest.Files

// store counts what is read from it.
type store struct {
	releasetest.Memory
	read atomic.Int64
}

func (s *store) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	s.read.Add(int64(chunk.Size))
	return s.Memory.Append(buf, chunk)
}

func (s *store) add(t testing.TB, files Files, more ...release.Entry) *release.Manifest {
	byPath := map[string]release.Entry{}
	for name, data := range files {
		chunks, err := release.Split(data, s)
		patchtest.Must(t, err)
		byPath[name] = release.Entry{Path: name, Mode: 0o644, Chunks: chunks}
		for dir := gopath.Dir(name); dir != "."; dir = gopath.Dir(dir) {
			byPath[dir] = release.Entry{Path: dir, Kind: release.Dir, Mode: 0o755}
		}
	}
	entries := slices.AppendSeq(more, maps.Values(byPath))
	slices.SortFunc(entries, func(a, b release.Entry) int { return strings.Compare(a.Path, b.Path) })
	m, err := release.New(entries)
	patchtest.Must(t, err)
	return m
}

// ship makes a patch, and applies it where only the releases that it names are held.
func (s *store) ship(t testing.TB, target *release.Manifest, o MakeOptions) (patch []byte, used []*release.Manifest) {
	t.Helper()
	var out bytes.Buffer
	used, err := Make(t.Context(), &out, target, s, o)
	patchtest.Must(t, err)
	var far releasetest.Memory
	for _, base := range used {
		for _, chunk := range base.Chunks() {
			data, err := s.Memory.Append(nil, chunk)
			patchtest.Must(t, err, far.Put(chunk, data))
		}
	}
	got, err := Apply(t.Context(), bytes.NewReader(out.Bytes()), used, &far, &far, ApplyOptions{MaxSize: target.Size()})
	if patchtest.Must(t, err); got.ID() != target.ID() {
		t.Fatal("the patch gives another release")
	}
	for _, chunk := range target.Chunks() {
		if data, err := far.Append(nil, chunk); err != nil || release.ChunkOf(data) != chunk {
			t.Fatalf("a chunk is missing or wrong: %v", err)
		}
	}
	return out.Bytes(), used
}

func upgrade(t testing.TB, old, next Files) []byte {
	t.Helper()
	var s store
	patch, _ := s.ship(t, s.add(t, next), MakeOptions{Base: s.add(t, old)})
	return patch
}

func unfamiliarGzip(t testing.TB, data []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(data)
	patchtest.Must(t, err, w.Close())
	return out.Bytes()
}

// weights are 200,000 numbers in bfloat16, each moved by about drift.
func weights(drift float64) (out []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		out = binary.LittleEndian.AppendUint16(out, uint16(math.Float32bits(float32(random.NormFloat64()+drift*random.NormFloat64()))>>16))
	}
	return out
}

func TestSmallChangesMakeSmallPatches(t *testing.T) {
	text, other, random := patchtest.Text(1, 40_000), patchtest.Text(2, 15_000), patchtest.Random(1, 1_000_000)
	edited := patchtest.Edit(1, text, 3)
	classes := func(changed []byte) Files {
		files := Files{"a/Changed.class": changed}
		for i := range 12 {
			files[fmt.Sprintf("b/Same%d.class", i)] = patchtest.Text(uint64(i), 500)
		}
		return files
	}
	layer := func(changed []byte) []byte {
		return patchtest.Gzip(t, patchtest.Tar(t, Files{"app/lib.jar": patchtest.Zip(t, Files{"inner.jar": patchtest.Zip(t, classes(changed))}), "etc/other": other}), 1)
	}
	for name, c := range map[string]struct {
		old, next Files
		most      int
	}{
		"no change":          {Files{"a": text}, Files{"a": text}, 24},
		"to nothing":         {Files{"a": text}, nil, 30},
		"edits":              {Files{"a": text, "b": other}, Files{"a": edited, "b": other}, 110},
		"a move":             {Files{"a": text, "b": other}, Files{"new/place": text, "b": other}, 70},
		"a move with edits":  {Files{"a": text[:9000], "b": other}, Files{"x/y": patchtest.Edit(1, text[:9000], 3), "z": patchtest.Edit(1, other, 1)}, 160},
		"a copy":             {nil, Files{"a": random[:5000], "b": random[:5000]}, 5070},
		"a split":            {Files{"a": random}, Files{"a": random[:400_000], "b": random[400_000:]}, 90},
		"repeated chunks":    {nil, Files{"a": slices.Repeat(random[:300_000], 4)}, 300_100},
		"zeros":              {nil, Files{"a": make([]byte, 5<<20)}, 100},
		"a jar":              {Files{"app-1.0.jar": patchtest.Zip(t, classes(text))}, Files{"app-1.1.jar": patchtest.Zip(t, classes(edited))}, 170},
		"nested in a layer":  {Files{"blobs/0123abcd": layer(text)}, Files{"blobs/9876fedc": layer(edited)}, 260},
		"out of an archive":  {Files{"a.tar": patchtest.Tar(t, Files{"a": text})}, Files{"a": text}, 60},
		"into an archive":    {Files{"a": text}, Files{"a.gz": patchtest.Gzip(t, text, 6)}, 100},
		"another level":      {Files{"a.gz": patchtest.Gzip(t, text, 1)}, Files{"a.gz": patchtest.Gzip(t, text, 9)}, 70},
		"an unfamiliar gzip": {Files{"a.gz": unfamiliarGzip(t, text[:15_000])}, Files{"a.gz": unfamiliarGzip(t, patchtest.Edit(1, text[:15_000], 3))}, 900},
		"retrained weights":  {Files{"w": weights(0)}, Files{"w": weights(0.01)}, 100_000},
		"a C library":        {Files{"lib.so": patchtest.Library(t, 1)}, Files{"lib.so": patchtest.Library(t, 2)}, 1200},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if size := len(upgrade(t, c.old, c.next)); size > c.most {
				t.Errorf("%d bytes, and at most %d are expected", size, c.most)
			}
		})
	}
}

func TestMovedAddressesArePredicted(t *testing.T) {
	for _, arch := range []string{"amd64", "arm64"} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			if size := len(upgrade(t, Files{"app": patchtest.GoProgram(t, arch, 1)}, Files{"app": patchtest.GoProgram(t, arch, 3)})); size > 1500 {
				t.Errorf("two more statements took %d bytes", size)
			}
		})
	}
}

func TestWorkFollowsTheChunksThatChanged(t *testing.T) {
	var s store
	old := patchtest.Random(1, 8<<20)
	next := slices.Concat(old[:1<<20], patchtest.Random(2, 700), old[1<<20:3<<20], patchtest.Random(3, 64), old[3<<20+64:5<<20], old[6<<20:])
	base, target := s.add(t, Files{"weights": old, "same": patchtest.Random(4, 4<<20)}), s.add(t, Files{"weights": next, "same": patchtest.Random(4, 4<<20)})
	if patch, _ := s.ship(t, target, MakeOptions{Base: base}); len(patch) > 764+90 || s.read.Load() > 3<<20 {
		t.Fatalf("764 new bytes took a patch of %d, after reading %d", len(patch), s.read.Load())
	}
}

func TestAFirstInstallUsesOnlyTheReleasesThatHelp(t *testing.T) {
	var s store
	image, model := patchtest.Random(1, 500_000), patchtest.Random(2, 200_000)
	unrelated, sameImage := s.add(t, Files{"x": patchtest.Random(3, 100_000), "LICENSE": []byte("free")}), s.add(t, Files{"base": image, "app": patchtest.Random(4, 999)})
	sameModel, halfImage := s.add(t, Files{"m": model}), s.add(t, Files{"base": image[:250_000]})
	target := s.add(t, Files{"layer": image, "model": model, "app": patchtest.Random(5, 1000), "LICENSE": []byte("free")})
	patch, used := s.ship(t, target, MakeOptions{Others: []*release.Manifest{unrelated, halfImage, sameModel, sameImage}})
	if !slices.Equal(used, []*release.Manifest{sameImage, sameModel}) || len(patch) > 1150 {
		t.Fatalf("a patch of %d bytes uses %d releases", len(patch), len(used))
	}
	if header, err := ReadHeader(bytes.NewReader(patch)); err != nil || header.Target != target.ID().Short() || header.Bases[1] != sameModel.ID().Short() {
		t.Fatalf("its header is %+v: %v", header, err)
	}
}

func TestLinksAndModesTravel(t *testing.T) {
	var s store
	files := Files{"a": []byte("x"), "odd \xff\nname": nil}
	target := s.add(t, files, release.Entry{Path: "b", Kind: release.HardLink, Link: "a"},
		release.Entry{Path: "c", Kind: release.Symlink, Link: "../elsewhere"}, release.Entry{Path: "d", Kind: release.Dir, Mode: 0o1777})
	s.ship(t, target, MakeOptions{Base: s.add(t, files)})
	s.ship(t, target, MakeOptions{Effort: Fast})
}

func TestTheBytesDoNotDependOnTheCores(t *testing.T) {
	old, next := everyFeature(t, 1), everyFeature(t, 2)
	old["big"] = patchtest.Random(7, 1_100_000)
	next["big"] = patchtest.Edit(7, old["big"], 30)
	first := upgrade(t, old, next)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	if !bytes.Equal(upgrade(t, old, next), first) {
		t.Fatal("the patches differ")
	}
}

func TestCancellingStopsMake(t *testing.T) {
	var s store
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Make(ctx, &bytes.Buffer{}, s.add(t, everyFeature(t, 1)), &s, MakeOptions{}); err == nil {
		t.Fatal("it finished")
	}
}

// drawFile draws from few enough pieces that two releases have much in common.
func drawFile(t *testing.T, r *rapid.T, depth int) []byte {
	switch kind := rapid.IntRange(0, 3+4*min(depth, 1)).Draw(r, "kind"); kind {
	case 0:
		return patchtest.Text(1, rapid.SampledFrom([]int{0, 1, 40, 900}).Draw(r, "size"))
	case 1:
		return patchtest.Edit(rapid.Uint64Range(0, 2).Draw(r, "seed"), patchtest.Text(1, 900), 3)
	case 2, 3:
		var data []byte
		for _, seed := range rapid.SliceOfN(rapid.Uint64Range(0, 2), 1, 3).Draw(r, "pieces") {
			data = append(data, patchtest.Random(seed, 70_000>>(4*(2-depth)))...)
		}
		return data
	case 4:
		return patchtest.Gzip(t, drawFile(t, r, depth-1), 1)
	case 5:
		return unfamiliarGzip(t, drawFile(t, r, depth-1))
	case 6:
		return patchtest.Tar(t, drawFiles(t, r, depth-1))
	default:
		return patchtest.Zip(t, drawFiles(t, r, depth-1))
	}
}

func drawFiles(t *testing.T, r *rapid.T, depth int) Files {
	files := Files{}
	for _, name := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b1.jar", "b2.jar", "d/a", "d/e"}), 0, 4).Draw(r, "names") {
		files[name] = drawFile(t, r, depth)
	}
	return files
}

func TestAnyTwoReleasesRoundTrip(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var s store
		o := MakeOptions{Effort: Effort(rapid.IntRange(0, int(Raw)).Draw(r, "effort")), Version: version.Number(rapid.IntRange(0, int(Version)).Draw(r, "format")), Others: []*release.Manifest{s.add(t, drawFiles(t, r, 2))}}
		if rapid.IntRange(0, 4).Draw(r, "upgrade") > 0 {
			o.Base = s.add(t, drawFiles(t, r, 2))
		}
		s.ship(t, s.add(t, drawFiles(t, r, 2)), o)
	})
}

func TestPiecesOfAFileThatChangedAllOverStartAligned(t *testing.T) {
	old := patchtest.Random(1, 11<<20)
	next := slices.Clone(old)
	for at := 0; at < len(next); at += 1000 {
		next[at]++
	}
	var s store
	n, partner := newRoot(0, s.add(t, Files{"w": next}).Entries()).part(0), newRoot(1, s.add(t, Files{"w": old}).Entries()).part(0)
	runs := pieces(extent{n, 0, len(n.chunks)}, extent{partner, 0, len(partner.chunks)})
	last := runs[len(runs)-1]
	if own, from := sizeOf(n.chunks[:last.own.first]), sizeOf(partner.chunks[:last.first]); len(runs) != 2 || from+int64(last.lead()) != own {
		t.Fatalf("the last of %d pieces starts at %d, and is expected at %d+%d", len(runs), own, from, last.lead())
	}
}
