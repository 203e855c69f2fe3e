package pebblekv

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/ballast"
	"lodestar/internal/platform/disk/disktest"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/loop/looptest"
)

type fixture struct {
	t       *testing.T
	loop    looptest.Loop
	dir     string
	damaged chan error
}

func newFixture(t *testing.T, speed float64) fixture {
	// Damage is marked in the background, even after Close, and t.TempDir fails a test for a file that comes late.
	dir, err := os.MkdirTemp("", "pebblekv")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return fixture{t, looptest.New(t, speed), dir, make(chan error, 1)}
}

func (f fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f fixture) open() *KV {
	f.t.Helper()
	kv, err := Open(f.loop, f.dir, Options{Small: true, OnDamage: func(err error) { f.damaged <- err }})
	f.must(err)
	return kv
}

// value is 1 kB that does not compress.
func value(i int) []byte {
	data := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(data)
	return data
}

func write(kv *KV, from, to int) (synced func() bool) {
	for i := from; i < to; i++ {
		kv.Write(&disk.Batch{Changes: []disk.Change{{Key: fmt.Sprint(i), Value: value(i)}}})
	}
	done := false
	kv.Sync(func() { done = true })
	return func() bool { return done }
}

func count(kv *KV) (n int) {
	kv.Scan("", func(string, []byte) bool { n++; return true })
	return n
}

func (f fixture) files(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.dir, formatDir, pattern))
	f.must(err)
	return paths
}

func (f fixture) flip(path string, place float64) {
	data, err := os.ReadFile(path)
	f.must(err)
	if len(data) > 0 {
		data[int(place*float64(len(data)))] ^= 0x55
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		f.must(err)
		_, err = file.Write(data)
		f.must(err)
		f.must(file.Close())
	}
}

func TestConformance(t *testing.T) {
	f := newFixture(t, 1)
	kv := f.open()
	disktest.Conformance(t, disktest.Subject{Await: f.loop.Await, Open: func() disk.KV {
		f.must(kv.Close())
		kv = f.open()
		return kv
	}})
	f.must(kv.Close())
}

func TestDirectoryIsLockedAndVersioned(t *testing.T) {
	f := newFixture(t, 1)
	kv := f.open()
	if _, err := Open(f.loop, f.dir, Options{}); err == nil {
		t.Error("opened twice")
	}
	f.must(kv.Close())
	f.must(os.Mkdir(filepath.Join(f.dir, "format-2"), 0o700))
	if _, err := Open(f.loop, f.dir, Options{}); err == nil || !strings.Contains(err.Error(), "format-2") {
		t.Errorf("a newer format gave %v", err)
	}
}

// Damage to any file gives all of the keys or none, never an older state.
func TestDamageAtRest(t *testing.T) {
	original := newFixture(t, 1)
	kv := original.open()
	original.loop.Await(write(kv, 0, 300))
	original.must(kv.db.Flush())
	for i := 300; i < 305; i++ {
		original.loop.Await(write(kv, i, i+1))
	}
	original.must(kv.Close())

	emptied := map[string]int{}
	for _, path := range original.files("*") {
		for _, place := range []float64{0, 0.5, 0.95, 0.9999} {
			f, name := newFixture(t, 1), filepath.Base(path)
			f.must(os.CopyFS(f.dir, os.DirFS(original.dir)))
			f.flip(filepath.Join(f.dir, formatDir, name), place)
			kv := f.open()
			if kv.scrub(nil) != nil {
				emptied[filepath.Ext(name)]++ // as the next test shows
			} else if n := count(kv); n == 0 {
				emptied[filepath.Ext(name)]++
			} else if n != 305 {
				t.Errorf("damage at %v of %s left %d keys", place, name, n)
			}
			f.must(kv.Close())
		}
	}
	if emptied[".log"] == 0 || emptied[".sst"] == 0 {
		t.Errorf("damage was found only in %v", emptied)
	}
}

func TestAFileThatIsGoneOrCutShortIsDamage(t *testing.T) {
	halve := func(path string) error { return os.Truncate(path, 1000) }
	for pattern, harm := range map[string]func(string) error{"*.sst": halve, "0*.sst": os.Remove, "marker.format-version.*": os.Remove} {
		f := newFixture(t, 1)
		kv := f.open()
		f.loop.Await(write(kv, 0, 300))
		f.must(kv.db.Flush())
		f.must(kv.Close())
		f.must(harm(f.files(pattern)[0]))
		if kv = f.open(); count(kv) != 0 {
			t.Errorf("harm to %s left %d keys", pattern, count(kv))
		}
		f.must(kv.Close())
	}
}

func TestStateThatOnlyANewerPebbleReadsIsLeftAlone(t *testing.T) {
	f := newFixture(t, 1)
	kv := f.open()
	f.loop.Await(write(kv, 0, 10))
	f.must(kv.Close())
	marker := f.files("marker.format-version.*")[0]
	newer := strings.TrimSuffix(marker, filepath.Ext(marker)) + ".999"
	f.must(os.Rename(marker, newer))
	if _, err := Open(f.loop, f.dir, Options{}); err == nil {
		t.Fatal("it was opened")
	}
	f.must(os.Rename(newer, marker))
	if kv = f.open(); count(kv) != 10 {
		t.Errorf("%d keys are left", count(kv))
	}
	f.must(kv.Close())
}

func TestDamageWhileOpen(t *testing.T) {
	for name, speed := range map[string]float64{"read": 1, "scrub": 10000} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, speed)
			kv := f.open()
			f.loop.Await(write(kv, 0, 100))
			f.must(kv.db.Flush())
			f.flip(f.files("*.sst")[0], 0.5)
			if name == "read" {
				go func() { t.Errorf("a scan of damaged keys ended after %d", count(kv)) }()
			}
			f.loop.Await(func() bool { return len(f.damaged) > 0 })

			restarted := newFixture(t, 1)
			restarted.dir = filestest.Crash(t, f.dir)
			kv = restarted.open()
			if n := count(kv); n != 0 {
				t.Errorf("%d keys after the restart", n)
			}
			if kept, _ := filepath.Glob(filepath.Join(restarted.dir, asideDir, "*.sst")); len(kept) == 0 {
				t.Error("the damaged state was not set aside")
			}
			restarted.loop.Await(write(kv, 0, 1))
			f.must(kv.Close())
			if kv = restarted.open(); count(kv) != 1 {
				t.Error("the new state was discarded too")
			}
			f.must(kv.Close())
		})
	}
}

func TestFullDiskHoldsUpOnlySync(t *testing.T) {
	// The limit on file sizes would also hit the log that `go test` has this process write.
	const inChild = "PEBBLEKV_TEST_CHILD"
	if os.Getenv(inChild) == "" {
		t.Setenv(inChild, "1")
		if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	f := newFixture(t, 1)
	kv := f.open()
	f.loop.Await(write(kv, 0, 500))

	var limit syscall.Rlimit
	f.must(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	f.must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 200_000, Max: limit.Max}))
	synced := write(kv, 500, 3000)
	f.loop.Await(func() bool { return kv.files.waiting.Load() > 0 })
	later := write(kv, 3000, 3001)
	f.loop.Idle(200 * time.Millisecond)
	got, _ := kv.Get("3000")
	readable, early := count(kv) == 3001 && bytes.Equal(got, value(3000)), synced() || later()
	f.must(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	if !readable || early {
		t.Fatalf("on a full disk: readable %v, synced %v", readable, early)
	}

	f.loop.Await(later)
	f.must(kv.Close())
	if kv = f.open(); count(kv) != 3001 {
		t.Errorf("%d keys after there was room again", count(kv))
	}
	f.must(kv.Close())
}

func TestBallastMakesRoomAndGrowsBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), ballastFile)
	b := ballast.At(path, 1<<20)
	size := func() int64 {
		info, err := os.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		return info.Size()
	}
	b.Restore()
	files := &patientFS{log: slog.New(slog.DiscardHandler), ballast: b}
	err := files.retry(func() error {
		if size() > 1<<20-50_000 {
			return syscall.ENOSPC
		}
		return nil
	})
	if err != nil || size() != 1<<20-65536 {
		t.Fatalf("a write of 50 kB left %d bytes of ballast (%v)", size(), err)
	}
	if ballast.At(path, 1<<20).Restore(); size() != 1<<20 {
		t.Fatalf("it grew back to %d", size())
	}
}

func TestSmallKVStaysSmall(t *testing.T) {
	f := newFixture(t, 1)
	kv := f.open()
	var peak int64
	for range 300 { // 30 MB written over 100 kB
		f.loop.Await(write(kv, 0, 100))
		size := int64(1 << 20) // the ballast
		for _, path := range f.files("*") {
			if info, err := os.Stat(path); err == nil {
				size += info.Size()
			}
		}
		peak = max(peak, size)
	}
	f.must(kv.Close())
	if t.Logf("peak %d bytes", peak); peak > 5<<20 {
		t.Fail()
	}
}

// BenchmarkSyncedWrites has 64 writers that each wait for their last sync.
func BenchmarkSyncedWrites(b *testing.B) {
	l := looptest.New(b, 1)
	kv, err := Open(l, b.TempDir(), Options{})
	if err != nil {
		b.Fatal(err)
	}
	written := 0
	var next func()
	next = func() {
		if written++; written < b.N {
			kv.Write(&disk.Batch{Changes: []disk.Change{{Key: fmt.Sprint(written), Value: make([]byte, 200)}}})
			kv.Sync(next)
		}
	}
	for range 64 {
		next()
	}
	l.Await(func() bool { return written >= b.N })
	if err := kv.Close(); err != nil {
		b.Fatal(err)
	}
}

// Pebble takes damage in its manifest for the manifest's end. It then forgets
// the newer tables, and replays its newest log on top of the older ones.
func TestDamagedManifestLeavesNoGap(t *testing.T) {
	original := newFixture(t, 1)
	written := 0
	for _, flushes := range []int{3, 0, 1, 0} {
		kv := original.open()
		for i := range flushes + 1 {
			original.loop.Await(write(kv, written, written+10))
			if written += 10; i < flushes {
				original.must(kv.db.Flush())
			}
		}
		original.must(kv.Close())

		manifests := original.files("MANIFEST-*")
		for place := 0.05; place < 1; place += 0.1 {
			f := newFixture(t, 1)
			f.must(os.CopyFS(f.dir, os.DirFS(original.dir)))
			f.flip(filepath.Join(f.dir, formatDir, filepath.Base(manifests[len(manifests)-1])), place)
			kv := f.open()
			if n := count(kv); n != 0 && n != written {
				t.Errorf("damage at %.2f left %d of %d keys", place, n, written)
			}
			f.must(kv.Close())
		}
	}
}
