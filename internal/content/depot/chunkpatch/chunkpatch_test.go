package chunkpatch

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

// build makes a release with a file, a link or nothing for each number.
func build(sink release.Sink, shape ...int) *release.Manifest {
	var entries []release.Entry
	for i, n := range shape {
		entry := release.Entry{Path: fmt.Sprintf("name%02d", i), Mode: 0o644}
		switch n {
		case 0:
			continue
		case 1:
			entry = release.Entry{Path: entry.Path, Kind: release.Symlink, Link: "target"}
		default:
			data := make([]byte, (n-2)*50_000)
			_, _ = rand.NewChaCha8([32]byte{byte(n % 2)}).Read(data)
			entry.Chunks, _ = release.Split(data, sink)
		}
		entries = append(entries, entry)
	}
	m, err := release.New(entries)
	if err != nil {
		panic(err)
	}
	return m
}

func TestAPatchGivesItsTargetAndHoldsEachNewChunkOnce(t *testing.T) {
	shapes := rapid.SliceOfN(rapid.IntRange(0, 6), 0, 6)
	rapid.Check(t, func(r *rapid.T) {
		var ground, cluster releasetest.Memory
		var bases []*release.Manifest
		for _, shape := range rapid.SliceOfN(shapes, 0, 2).Draw(r, "bases") {
			bases = append(bases, build(&cluster, shape...))
		}
		target := build(&ground, shapes.Draw(r, "target")...)
		var patch bytes.Buffer
		if err := Make(t.Context(), &patch, target, bases, &ground); err != nil || int64(patch.Len()) > target.UniqueSize(bases...)+300 {
			r.Fatalf("%d bytes for %d new: %v", patch.Len(), target.UniqueSize(bases...), err)
		}
		got, err := Apply(t.Context(), &patch, bases, &cluster)
		if err != nil || got.ID() != target.ID() {
			r.Fatalf("another release, or %v", err)
		}
		for _, chunk := range target.Chunks() {
			if _, err := cluster.Append(nil, chunk); err != nil {
				r.Fatal(err)
			}
		}
	})
}

// FuzzApply works inside the compression, which would otherwise stop it.
func FuzzApply(f *testing.F) {
	var chunks releasetest.Memory
	bases := []*release.Manifest{build(&chunks, 1, 5, 2)}
	var patch bytes.Buffer
	if err := Make(f.Context(), &patch, build(&chunks, 1, 0, 2, 5, 1), bases, &chunks); err != nil {
		f.Fatal(err)
	}
	decoder, _ := zstd.NewReader(&patch)
	defer decoder.Close()
	plain, _ := io.ReadAll(decoder)
	f.Add(plain)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	f.Fuzz(func(t *testing.T, plain []byte) {
		patch := encoder.EncodeAll(plain, nil)
		_ = ApplyRepair(t.Context(), bytes.NewReader(patch), release.Discard)
		if m, err := Apply(t.Context(), bytes.NewReader(patch), bases, release.Discard); err == nil {
			if _, err := release.Decode(m.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}
