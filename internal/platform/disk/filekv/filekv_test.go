package filekv_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/disktest"
	"lodestar/internal/platform/disk/filekv"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func subject(t *testing.T) (l looptest.Loop, path string, open func() disk.KV) {
	l, path = looptest.New(t, 1), filepath.Join(t.TempDir(), "state")
	return l, path, func() disk.KV {
		kv, err := filekv.Open(l, path)
		must(t, err)
		return kv
	}
}

func save(kv disk.KV) (synced func() bool) {
	done := false
	kv.Write(&disk.Batch{Changes: []disk.Change{{Key: "k", Value: []byte("v")}}})
	kv.Sync(func() { done = true })
	return func() bool { return done }
}

func TestConformance(t *testing.T) {
	l, _, open := subject(t)
	disktest.Conformance(t, disktest.Subject{Open: open, Await: l.Await})
}

func TestAnyDamageGivesAnEmptyKV(t *testing.T) {
	l, path, open := subject(t)
	l.Await(save(open()))
	good, err := os.ReadFile(path)
	must(t, err)
	for i := range good {
		flipped := append([]byte(nil), good...)
		flipped[i] ^= 1
		for _, bad := range [][]byte{flipped, good[:i]} {
			must(t, os.WriteFile(path, bad, 0o600))
			if _, ok := open().Get("k"); ok {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

func TestSyncWaitsUntilTheFileCanBeWritten(t *testing.T) {
	l, path, open := subject(t)
	must(t, os.Mkdir(path+".new", 0o700))
	synced := save(open())
	if l.Idle(100 * time.Millisecond); synced() {
		t.Fatal("a failed write was called durable")
	}
	must(t, os.Remove(path+".new"))
	l.Await(synced)
	if _, ok := open().Get("k"); !ok {
		t.Fatal("the write was lost")
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	l, path, _ := subject(t)
	body := wire.Encode(map[int]int{1: 2})
	sum := sha256.Sum256(body)
	must(t, os.WriteFile(path, append(body, sum[:]...), 0o600))
	if _, err := filekv.Open(l, path); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Fatalf("got %v", err)
	}
}

func TestAFileLargerThanItsReserveIsSavedOnAFullDisk(t *testing.T) {
	dir, l := t.TempDir(), looptest.New(t, 1)
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=4m"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	kv, err := filekv.Open(l, filepath.Join(dir, "state"))
	must(t, err)
	kv.Reserve(128 << 10)
	const size, growth = 1 << 20, 5000
	for round := range 6 {
		if round >= 2 {
			if err := os.WriteFile(filepath.Join(dir, fmt.Sprint("filler", round)), make([]byte, 5<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("filling the disk gave %v", err)
			}
		}
		kv.Write(&disk.Batch{Changes: []disk.Change{{Key: "large", Value: make([]byte, size+round*growth)}}})
		l.Await(save(kv))
	}
	kv, err = filekv.Open(l, filepath.Join(dir, "state"))
	must(t, err)
	if value, _ := kv.Get("large"); len(value) != size+5*growth {
		t.Fatalf("%d bytes came back", len(value))
	}
}
