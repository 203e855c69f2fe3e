//go:build linux

package release

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// shelf gives chunks until it has given so many, and counts their bytes.
type shelf struct {
	chunks      map[Chunk][]byte
	left, given atomic.Int64
}

var errBrokeOff = errors.New("it broke off")

func (s *shelf) Append(buf []byte, chunk Chunk) ([]byte, error) {
	if s.left.Add(-1) < 0 {
		return buf, errBrokeOff
	}
	s.given.Add(int64(chunk.Size))
	return append(buf, s.chunks[chunk]...), nil
}

// file has a few chunks, or several spans of them. Those of one kind have the same size.
func (s *shelf) file(kind, variant int) (chunks []Chunk) {
	for n := range []int{0, 1, 1, 2, 2*spanChunks + 1}[kind] {
		data := make([]byte, MinChunk)
		copy(data, fmt.Sprint(kind, variant, n%3))
		s.chunks[ChunkOf(data)], chunks = data, append(chunks, ChunkOf(data))
	}
	return chunks
}

// drawRelease has so few names that two releases share most, as the same kind of entry or another.
func (s *shelf) drawRelease(t *testing.T, draw *rand.Rand) *Manifest {
	byPath := map[string]Entry{}
	var grow func(dir string, depth int)
	grow = func(dir string, depth int) {
		for _, name := range []string{"a", "a.b", "c"} {
			entry := Entry{Path: path.Join(dir, name)}
			switch n := draw.IntN(10); {
			case n == 0:
				continue
			case n < 4 && depth < 2:
				entry.Kind, entry.Mode = Dir, []uint32{0o755, 0o755, 0o777}[draw.IntN(3)]
				grow(entry.Path, depth+1)
			case n == 4:
				entry.Kind, entry.Link = Symlink, []string{"c", "absent"}[draw.IntN(2)]
			default:
				entry.Mode, entry.Chunks = []uint32{0o644, 0o644, 0o644, 0o444, 0o666}[draw.IntN(5)], s.file(draw.IntN(5), draw.IntN(2))
			}
			byPath[entry.Path] = entry
		}
	}
	grow("", 0)
	if first, ok := byPath["a"]; ok && first.Kind == File && draw.IntN(3) == 0 {
		byPath["z"] = Entry{Path: "z", Kind: HardLink, Link: "a"}
	}
	var entries []Entry
	for _, name := range slices.Sorted(maps.Keys(byPath)) {
		entries = append(entries, byPath[name])
	}
	m, err := New(entries)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func keptAt(dir string, m *Manifest) Kept {
	return Kept{Dir: dir, Manifest: m, Intact: func(e Entry) bool { return e.Mode&0o022 == 0 }}
}

// meddle does to one path what an app that ran from the tree, or a power cut, could.
func meddle(dir string, m *Manifest, draw *rand.Rand) {
	if len(m.entries) == 0 {
		return
	}
	entry := m.entries[draw.IntN(len(m.entries))]
	name := dir + "/" + entry.Path
	switch n := draw.IntN(5); { // the path may be absent
	case n == 0:
		_ = os.RemoveAll(name)
	case n == 1 && entry.Kind == File:
		_ = os.Truncate(name, 1)
	case n == 2 && entry.Kind == File:
		_ = os.Link(name, fmt.Sprint(dir, "-link", draw.Uint64()))
	case n == 3 && entry.Kind != Symlink:
		_, _ = os.RemoveAll(name), os.Symlink(".", name)
	case n == 4 && entry.Kind == File:
		_, _ = os.RemoveAll(name), os.MkdirAll(name+"/inner", 0o755)
	}
}

func TestASpareBecomesTheReleaseWhateverWasDoneToIt(t *testing.T) {
	for seed := range uint64(60) {
		draw, chunks, dir := rand.New(rand.NewPCG(seed, 1)), &shelf{chunks: map[Chunk][]byte{}}, t.TempDir()+"/spare"
		do := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		m := chunks.drawRelease(t, draw)
		chunks.left.Store(1 << 30)
		do(Write(t.Context(), dir, m, chunks))
		for range 3 {
			meddle(dir, m, draw)
			next := chunks.drawRelease(t, draw)
			if draw.IntN(2) == 0 {
				do(Prune(t.Context(), keptAt(dir, m), next))
				chunks.left.Store(draw.Int64N(100))
				if err := Amend(t.Context(), keptAt(dir, next), next, Writing{Source: chunks, Kept: keptAt("", nil), Idle: true}); !errors.Is(err, errBrokeOff) {
					do(err)
				}
				m = next
				next = []*Manifest{next, chunks.drawRelease(t, draw)}[draw.IntN(2)]
			}
			chunks.left.Store(1 << 30)
			do(Amend(t.Context(), keptAt(dir, m), next, Writing{Source: chunks}))
			extra, err := Verify(t.Context(), dir, next, Chunk.Is)
			do(err)
			if slices.ContainsFunc(extra, func(name string) bool { return path.Base(name) != "inner" }) {
				t.Fatalf("seed %d: %v are left", seed, extra)
			}
			m = next
		}
	}
}

func TestAnAmendWritesOnlyWhatItsSpareLacks(t *testing.T) {
	chunks, top := &shelf{chunks: map[Chunk][]byte{}}, t.TempDir()
	release := func(dir string, edit int) *Manifest {
		m, err := New([]Entry{
			{Path: dir, Kind: Dir, Mode: 0o755}, {Path: dir + "/large", Mode: 0o644, Chunks: chunks.file(4, 0)},
			{Path: "edited", Mode: 0o644, Chunks: chunks.file(1, edit)}, {Path: "same", Mode: 0o644, Chunks: chunks.file(3, 0)},
		})
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	old, next, long := release("app-1", 1), release("app-2", 2), time.Unix(1e9, 0)
	chunks.left.Store(1 << 30)
	if err := errors.Join(Write(t.Context(), top+"/old", old, chunks), os.Chtimes(top+"/old/same", long, long), os.Mkdir(top+"/spare", 0o700)); err != nil {
		t.Fatal(err)
	}
	amend := func(m *Manifest, most int64, idle bool) (admitted int64, err error) {
		chunks.left.Store(most)
		chunks.given.Store(0)
		admit := func(bytes int64) error {
			admitted = bytes
			return nil
		}
		err = Amend(context.Background(), keptAt(top+"/spare", old), m, Writing{Source: chunks, Kept: keptAt(top+"/old", old), Admit: admit, Idle: idle})
		return admitted / MinChunk, err
	}
	if _, err := amend(old, 2*spanChunks+1, true); !errors.Is(err, errBrokeOff) {
		t.Fatalf("it ended with %v", err)
	}
	for _, step := range []struct {
		m      *Manifest
		chunks int64
	}{{old, 3}, {old, 0}, {next, 1}} {
		if admitted, err := amend(step.m, 1<<30, step.m == old); err != nil || admitted != step.chunks || chunks.given.Load() != step.chunks*MinChunk {
			t.Fatalf("it asked for room for %d chunks and wrote %d bytes, where it lacked %d chunks: %v", admitted, chunks.given.Load(), step.chunks, err)
		}
	}
	if info, err := os.Stat(top + "/spare/same"); err != nil || !info.ModTime().Equal(long) {
		t.Errorf("an unchanged file has lost its time: %v", err)
	}
}

func TestAPathThatBecomesAHardLinkToOtherBytesGetsANewTime(t *testing.T) {
	chunks, top, long := &shelf{chunks: map[Chunk][]byte{}}, t.TempDir(), time.Unix(1e9, 0)
	chunks.left.Store(1 << 30)
	first := Entry{Path: "a", Mode: 0o644, Chunks: chunks.file(1, 0)}
	next, unmade := New([]Entry{first, {Path: "b", Kind: HardLink, Link: "a"}})
	for variant, keeps := range []bool{true, false} {
		old, err := New([]Entry{first, {Path: "b", Mode: 0o644, Chunks: chunks.file(1, variant)}})
		from, to := fmt.Sprint(top, "/old", variant), fmt.Sprint(top, "/next", variant)
		err = errors.Join(unmade, err, Write(t.Context(), from, old, chunks), os.Chtimes(from+"/a", long, long),
			WriteBeside(t.Context(), to, next, Writing{Source: chunks, Kept: keptAt(from, old)}))
		if info, absent := os.Stat(to + "/b"); err != nil || absent != nil || info.ModTime().Equal(long) != keeps {
			t.Errorf("variant %d: the old time should stay: %v (%v, %v)", variant, keeps, err, absent)
		}
	}
}
