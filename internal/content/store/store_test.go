package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/protocol/message"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir, func() {})
	ok(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

const fileSize = 200_000

func noise(seed byte) []byte {
	data := make([]byte, fileSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// putFiles gives sink a release with one file for each seed.
func putFiles(sink release.Sink, seeds ...byte) (*release.Manifest, error) {
	var entries []release.Entry
	for i, seed := range seeds {
		chunks, err := release.Split(noise(seed), sink)
		if err != nil {
			return nil, err
		}
		entries = append(entries, release.Entry{Path: fmt.Sprintf("%03d", i), Chunks: chunks})
	}
	return release.New(entries)
}

func add(t *testing.T, s *Store, seeds ...byte) *release.Manifest {
	t.Helper()
	m, err := putFiles(s, seeds...)
	ok(t, err)
	ok(t, s.Commit(m))
	return m
}

func whole(s *Store, m *release.Manifest) bool {
	s.Examine(m.ID())
	return s.Has(m.ID())
}

func collect(s *Store, kept ...*release.Manifest) error {
	_, err := s.Drop(Present, func(id digest.Sum) bool {
		return slices.ContainsFunc(kept, func(m *release.Manifest) bool { return m.ID() == id })
	})
	_, sweepErr := s.Sweep()
	return errors.Join(err, sweepErr)
}

func TestCommittedReleasesSurviveACrashAndATornTail(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	saved := add(t, s, 1, 2)
	unsaved, err := putFiles(s, 3)
	ok(t, err)
	for kept := int64(2*fileSize + 1000); kept < 3*fileSize; kept += 45_000 {
		crashed := filestest.Crash(t, dir)
		ok(t, os.Truncate(filepath.Join(crashed, "packs", packName(0)), kept))
		after := open(t, crashed)
		if !whole(after, saved) || after.Has(unsaved.ID()) || !errors.Is(after.Commit(unsaved), release.ErrMissing) {
			t.Fatalf("wrong releases with %d bytes of the pack", kept)
		}
		if !whole(after, add(t, after, 3)) {
			t.Fatal("the torn release cannot be stored again")
		}
	}
}

func TestCollectionFreesSpaceEvenOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	dropped, rollback, held := add(t, s, 1, 2, 3, 4, 5, 6), add(t, s, 2, 7), add(t, s, 5)
	defer s.Hold(held.ID())()
	var err, putErr error
	filestest.WhileFull(t, func() {
		_, putErr = putFiles(s, 9)
		err = collect(s, rollback)
	})
	ok(t, err)
	if used := filestest.Allocated(dir); putErr == nil || used > 3*fileSize+50_000 {
		t.Fatalf("%d bytes remain, and a write gave %v", used, putErr)
	}
	for _, s := range []*Store{open(t, filestest.Crash(t, dir)), s} {
		if s.Has(dropped.ID()) || !whole(s, rollback) || !whole(s, held) || dropped.SizeAt(s.Missing(dropped)) != 4*fileSize {
			t.Fatal("the wrong chunks were collected")
		}
		if !whole(s, add(t, s, 1, 9)) {
			t.Fatal("the store did not recover")
		}
	}
}

func TestALeasePinsWhatItWasToldIsPresent(t *testing.T) {
	s := open(t, t.TempDir())
	add(t, s, 1, 2)
	next, err := putFiles(release.Discard, 1)
	ok(t, err)
	lease := s.Lease()
	if len(s.Missing(next)) > 0 {
		t.Fatal("a chunk is missing")
	}
	ok(t, collect(s))
	ok(t, s.Commit(next))
	lease.Close()
	if !whole(s, next) {
		t.Fatal("pinned chunks were collected")
	}
}

func TestScrubbingNamesTheDamageAndARestartRemembersIt(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	one, two, sound := add(t, s, 1, 2), add(t, s, 2), add(t, s, 3)
	ok(t, s.Close())
	filestest.Damage(t, dir, noise(2)[:64])
	s = open(t, dir)
	s.Scrub(t.Context(), 1<<30)
	for _, s := range []*Store{open(t, filestest.Crash(t, dir)), s} {
		s.Audit()
		want := []message.Damage{{Release: one.ID(), Chunks: []uint32{uint32(len(one.Entries()[0].Chunks))}}, {Release: two.ID(), Chunks: []uint32{0}}}
		slices.SortFunc(want, func(a, b message.Damage) int { return a.Release.Compare(b.Release) })
		if got := s.Damaged(); fmt.Sprint(got) != fmt.Sprint(want) || !s.Has(sound.ID()) || s.Has(one.ID()) {
			t.Fatalf("damaged: %v, want %v", got, want)
		}
		add(t, s, 2)
		if s.Audit(); !whole(s, one) {
			t.Fatal("mending one release did not mend the other")
		}
	}
}

func TestADamagedManifestOrIndex(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	lost, sound := add(t, s, 1), add(t, s, 2)
	ok(t, s.Close())
	filestest.Damage(t, dir+"/manifests", lost.Chunks()[0].Sum[:])
	ok(t, os.WriteFile(filepath.Join(dir, "packs", packName(0)+".index"), noise(1)[:indexRow+4], 0o600))
	s = open(t, dir)
	s.Audit()
	if got := s.Damaged(); len(got) != 1 || got[0].Release != lost.ID() || got[0].Chunks != nil || !whole(s, sound) {
		t.Fatalf("damaged: %v", got)
	}
	if ok(t, s.Commit(lost)); !whole(s, lost) {
		t.Fatal("a new manifest did not mend the release")
	}
}

func TestCollectionNeverHarmsConcurrentWriters(t *testing.T) {
	s := open(t, t.TempDir())
	var writers, collector sync.WaitGroup
	stop := make(chan struct{})
	collector.Go(func() {
		for {
			select {
			case <-stop:
				return
			default:
				if err := collect(s); err != nil {
					t.Error(err)
				}
			}
		}
	})
	for seed := range uint64(3) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 20 {
				lease := s.Lease()
				m, _ := putFiles(s, byte(random.IntN(6)), byte(random.IntN(6)))
				letGo := s.Hold(m.ID())
				err := s.Commit(m)
				lease.Close()
				if err != nil || !whole(s, m) {
					t.Errorf("a held release was harmed: %v", err)
				}
				letGo()
			}
		})
	}
	writers.Wait()
	close(stop)
	collector.Wait()
}

func FuzzPack(f *testing.F) {
	f.Add(appendRecord([]byte("LSC1 torn"), release.ChunkOf([]byte("chunk")), []byte("chunk")))
	f.Fuzz(func(t *testing.T, data []byte) {
		parseIndex(data)
		records, _ := scan(bytes.NewReader(data))
		for _, r := range records {
			if release.ChunkOf(data[int(r.offset)+headerSize:r.end()]) != r.chunk {
				t.Fatalf("%+v is wrong", r)
			}
		}
	})
}

func TestAManifestIsSharedWhileInUseAndThenForgotten(t *testing.T) {
	s := open(t, t.TempDir())
	committed := add(t, s, 1)
	if again, err := s.Decode(committed.Encode()); err != nil || again != committed {
		t.Fatalf("a second copy was made: %v", err)
	}
	offered, err := putFiles(release.Discard, 2)
	ok(t, err)
	decoded, err := s.Decode(offered.Encode())
	ok(t, err)
	if _, err := s.Manifest(decoded.ID()); !errors.Is(err, ErrNoManifest) {
		t.Fatalf("a release that was only offered is here: %v", err)
	}
	for began, left := time.Now(), 2; left > 0; time.Sleep(time.Millisecond) {
		if runtime.GC(); time.Since(began) > time.Minute {
			t.Fatalf("%d manifests are remembered", left)
		}
		s.catalog.Lock()
		left = len(s.manifests)
		s.catalog.Unlock()
	}
}

func TestAManifestThatACallerHasChangedFreesNothingAndIsReadAfresh(t *testing.T) {
	for name, keep := range map[string]func(*Store, *release.Manifest) error{
		"committed":  (*Store).Commit,
		"unfinished": func(s *Store, m *release.Manifest) error { return s.Unfinished.Keep(m) },
	} {
		s := open(t, t.TempDir())
		own, err := putFiles(s, 1, 2)
		ok(t, err)
		shared, err := s.Decode(own.Encode())
		ok(t, errors.Join(err, keep(s, own)))
		clear(shared.Entries()[0].Chunks)
		if _, err := s.Sweep(); err == nil {
			t.Errorf("%s: the sweep went on", name)
		}
		if complete, err := s.Sweep(); !complete || err != nil || len(s.Missing(own)) > 0 {
			t.Errorf("%s: the next sweep gave %v and %v, and %d chunks are gone", name, complete, err, len(s.Missing(own)))
		}
		runtime.KeepAlive(shared)
	}
}

func TestAManifestThatACallerHasChangedIsNotCommitted(t *testing.T) {
	s := open(t, t.TempDir())
	m, err := putFiles(s, 1)
	ok(t, err)
	slices.Reverse(m.Chunks())
	if err := s.Commit(m); err == nil || s.Has(m.ID()) {
		t.Error("it was stored under the id that it had")
	}
}

func TestAPackThatGrowsByStridesKeepsEveryChunkThroughACrash(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	var releases []*release.Manifest
	for seed := range byte(strideFrom/fileSize + 5) {
		releases = append(releases, add(t, s, seed))
	}
	info, err := os.Stat(filepath.Join(dir, "packs", packName(0)))
	ok(t, err)
	if info.Size()%stride != 0 || info.Size() > s.unsealed[0].size+stride {
		t.Errorf("the file has %d bytes, for records of %d", info.Size(), s.unsealed[0].size)
	}
	after := open(t, filestest.Crash(t, dir))
	for i, m := range releases {
		if !whole(s, m) || !whole(after, m) {
			t.Errorf("release %d is not whole", i)
		}
	}
}
