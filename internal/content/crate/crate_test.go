package crate_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
)

type shelf struct {
	*release.Spool
	last *release.Manifest
}

func (s *shelf) Manifest(digest.Sum) (*release.Manifest, error) { return s.last, nil }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newShelf(t testing.TB) *shelf {
	s := &shelf{Spool: must(release.NewSpool(t.TempDir()))}
	t.Cleanup(func() { s.Close() })
	return s
}

var dumps = message.Box{App: "backup", Name: "dumps"}

func (s *shelf) pack(t testing.TB, box message.Box, name string, content []byte) *release.Manifest {
	file := must(crate.Add(t.Context(), crate.File{Name: name, Modified: 7}, bytes.NewReader(content), s))
	s.last = must(crate.Close(message.Crate{Box: box, Order: 3}, []crate.File{file}, s))
	return s.last
}

func TestACrateGivesBackItsLabelAndItsFiles(t *testing.T) {
	t.Parallel()
	for _, content := range [][]byte{nil, bytes.Repeat([]byte("row\n"), 200_000)} {
		s := newShelf(t)
		id := s.pack(t, dumps, "día 1.sql", content).ID()
		label, files, err := crate.Open(s, id)
		if want := (message.Crate{Release: id, Box: dumps, Order: 3, Files: 1, Bytes: int64(len(content))}); err != nil || label != want {
			t.Fatalf("the label is %+v: %v", label, err)
		}
		var got bytes.Buffer
		if err := files[0].Copy(&got, s); err != nil || files[0].Name != "día 1.sql" || !bytes.Equal(got.Bytes(), content) {
			t.Errorf("%q has %d bytes: %v", files[0].Name, got.Len(), err)
		}
	}
}

func TestWhatNoAgentWouldPackIsRefused(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	refused := func(what string) {
		if _, _, err := crate.Open(s, s.last.ID()); !errors.Is(err, crate.ErrMalformed) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	for _, name := range []string{"", "..", ".profile", "../up", "a/b", "two\nlines", "\xff", strings.Repeat("x", 256)} {
		s.pack(t, dumps, name, nil)
		refused(fmt.Sprintf("the name %q", name))
	}
	s.pack(t, message.Box{App: "backup", Name: "a/b"}, "dump", nil)
	refused("a box with a slash")
	s.last = must(release.OfFiles(map[string][]release.Chunk{"main": nil}))
	refused("an app's release")
}

// table gives a dump of 140,000 rows, and one with 1% more, at the end or all over.
func table(scattered bool) (first, second []byte) {
	random := rand.New(rand.NewPCG(1, 1))
	var rows []string
	for id := range 141_400 {
		at := id
		if id == 140_000 {
			first = []byte(strings.Join(rows, ""))
		} else if id > 140_000 && scattered {
			at = random.IntN(id)
		}
		kind := []string{"alpha", "beta", "gamma"}[random.IntN(3)]
		rows = slices.Insert(rows, at, fmt.Sprintf("%d\t%s\t%.3f\t2030-01-%02d %02d:%02d\n", id, kind, random.Float64()*1e3, random.IntN(28), random.IntN(24), random.IntN(60)))
	}
	return first, []byte(strings.Join(rows, ""))
}

func gzipped(content []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	must(w.Write(content))
	must(0, w.Close())
	return out.Bytes()
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkEfforts(b *testing.B) {
	first, appended := table(false)
	_, scattered := table(true)
	for _, c := range []struct {
		name         string
		base, target []byte
	}{
		{"first", nil, first}, {"appended", first, appended}, {"scattered", first, scattered},
		{"gzip-first", nil, gzipped(first)}, {"gzip-scattered", gzipped(first), gzipped(scattered)},
	} {
		for _, effort := range []patch.Effort{patch.Quick, patch.Fast, patch.Rough} {
			b.Run(c.name+"/"+map[patch.Effort]string{patch.Quick: "quick", patch.Fast: "fast", patch.Rough: "rough"}[effort], func(b *testing.B) {
				s, options := newShelf(b), patch.MakeOptions{Effort: effort}
				if c.base != nil {
					options.Base = s.pack(b, dumps, "monday", c.base)
				}
				target, began := s.pack(b, dumps, "tuesday", c.target), processorTime()
				var made bytes.Buffer
				for b.Loop() {
					made.Reset()
					must(patch.Make(b.Context(), &made, target, s, options))
				}
				b.ReportMetric(float64(made.Len()), "bytes")
				b.ReportMetric((processorTime()-began).Seconds()/float64(b.N), "cpu-s")
			})
		}
	}
}
