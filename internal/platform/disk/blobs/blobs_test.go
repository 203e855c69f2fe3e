package blobs

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/files/filestest"
)

var _ disk.Blobs = (*Store)(nil)

type inline struct{}

func (inline) Post(f func()) { f() }

func open(t testing.TB, dir string) *Store {
	t.Helper()
	s, err := Open(dir, inline{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func put(t testing.TB, s *Store, key string, data []byte) {
	if err := s.Put(key, data); err != nil {
		t.Fatal(err)
	}
}

func syncNow(s *Store) error {
	done := make(chan error, 1)
	s.Sync(func(err error) { done <- err })
	return <-done
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func holdsExactly(t *testing.T, s *Store, want map[string][]byte) {
	t.Helper()
	var keys []string
	s.Keys(func(key string) { keys = append(keys, key) })
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("holds %v, want %v", keys, slices.Sorted(maps.Keys(want)))
	}
	for key, data := range want {
		if got, ok := s.Get(key); !ok || !bytes.Equal(got, data) {
			t.Fatalf("%s is wrong or absent", key)
		}
	}
}

func TestAgreesWithAMapAcrossCrashes(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		dir, want := t.TempDir(), map[string][]byte{}
		s := open(t, dir)
		for step := range 1000 {
			switch key, draw := strconv.Itoa(random.IntN(40)), random.IntN(200); {
			case draw < 110:
				want[key] = noise(step, random.IntN(1<<random.IntN(18)))
				put(t, s, key, want[key])
			case draw < 199:
				s.Delete(key)
				delete(want, key)
			default:
				if err := syncNow(s); err != nil {
					t.Fatal(err)
				}
				holdsExactly(t, s, want)
				dir = filestest.Crash(t, dir)
				s = open(t, dir)
			}
		}
		holdsExactly(t, s, want)
	}
}

func TestTheDirectoryStaysNearWhatItHolds(t *testing.T) {
	const held, size = 20, 260_000
	dir, data := t.TempDir(), noise(1, size)
	s := open(t, dir)
	for i := range 400 {
		// One early blob stays, so that its segment cannot simply be deleted.
		if i > held {
			s.Delete(strconv.Itoa(i - held))
		}
		put(t, s, strconv.Itoa(i), data)
		if used := filestest.Allocated(dir); used > (held+1)*size+maxBacklog+200_000 {
			t.Fatalf("%d bytes on disk for %d held", used, (held+1)*size)
		}
	}
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for i, key := range []string{"bytes", "harmed key", "sound"} {
		put(t, s, key, noise(i, 5000))
	}
	_ = s.Close()
	filestest.Damage(t, dir, noise(0, 100))
	filestest.Damage(t, dir, []byte("harmed key"))
	s = open(t, dir)
	if _, ok := s.Get("bytes"); ok {
		t.Fatal("a damaged blob was returned")
	}
	holdsExactly(t, s, map[string][]byte{"sound": noise(2, 5000)})
}

func TestAFullDiskFailsWritesAndRecoversAlone(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	put(t, s, "old", noise(1, 100_000))
	put(t, s, "kept", noise(2, 100))
	var putErr, syncErr error
	filestest.WhileFull(t, func() {
		putErr, syncErr = s.Put("refused", noise(3, 100)), syncNow(s)
		s.Delete("old")
	})
	if putErr == nil || syncErr == nil {
		t.Fatalf("on a full disk, Put gave %v and Sync %v", putErr, syncErr)
	}
	put(t, s, "new", noise(4, 100))
	if err := syncNow(s); err != nil {
		t.Fatal(err)
	}
	holdsExactly(t, open(t, filestest.Crash(t, dir)), map[string][]byte{"kept": noise(2, 100), "new": noise(4, 100)})
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/format-2", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir, inline{}); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Fatal(err)
	}
}

func FuzzParseLog(f *testing.F) {
	f.Add(appendRow(appendRow(nil, row{"key", extent{0, 10, 1}}), row{extent: extent{size: deleted}}))
	f.Fuzz(func(t *testing.T, log []byte) {
		for _, r := range parseLog(log) {
			if !bytes.Contains(log, appendRow(nil, r)) {
				t.Fatalf("%+v is not in the log", r)
			}
		}
	})
}

// BenchmarkPut asks for a Sync after every blob, as a relay does.
func BenchmarkPut(b *testing.B) {
	for _, size := range []int{1000, 256 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			s, data := open(b, b.TempDir()), noise(1, size)
			b.SetBytes(int64(size))
			b.ResetTimer()
			for i := range b.N {
				put(b, s, fmt.Sprintf("%036d", i), data)
				s.Sync(func(error) {})
			}
			if err := syncNow(s); err != nil {
				b.Fatal(err)
			}
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "blobs/s")
		})
	}
}

func BenchmarkOpenAMillion(b *testing.B) {
	dir, data := b.TempDir(), noise(1, 1000)
	s := open(b, dir)
	for i := range 1_000_000 {
		put(b, s, fmt.Sprintf("%036d", i), data)
	}
	_ = s.Close()
	time.Sleep(time.Second)
	for b.Loop() {
		_ = open(b, dir).Close()
	}
}
