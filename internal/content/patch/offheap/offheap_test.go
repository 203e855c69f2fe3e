package offheap

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"lodestar/internal/content/patch/patchtest"
)

func TestAFileAndItsMappingAgree(t *testing.T) {
	arena := &Arena{Disk: &Disk{Dir: t.TempDir()}}
	defer arena.Free()
	want := patchtest.Random(1, 3*step+77)
	first := Clone(arena, want)
	first[step]++
	want[step] += 2
	second := Clone(arena, first)
	arena.Disk.Edit(second[step:], func(data []byte) { data[0]++ })
	got, err := io.ReadAll(arena.Disk.Blob(second[5:]))
	if err != nil || !bytes.Equal(got, want[5:]) || !bytes.Equal(second, want) {
		t.Fatalf("they differ: %v", err)
	}
}

func TestADiskWithoutRoomIsAnError(t *testing.T) {
	for dir, size := range map[string]int{filepath.Join(t.TempDir(), "gone"): least, t.TempDir(): 1 << 60} {
		arena := &Arena{Disk: &Disk{Dir: dir}}
		err := Guard(func() error {
			Each(2, func(int) { Spill[byte](arena, size) })
			return nil
		})
		if arena.Free(); err == nil {
			t.Errorf("%d bytes were taken in %s", size, dir)
		}
	}
}

func TestAFaultInAMappingIsAnError(t *testing.T) {
	arena := &Arena{Disk: &Disk{Dir: t.TempDir()}}
	defer arena.Free()
	data := Spill[byte](arena, least)
	patchtest.Must(t, arena.Disk.files[0].Truncate(0))
	if err := Guard(func() error {
		Each(2, func(i int) { data[i]++ })
		return nil
	}); !errors.Is(err, errFault) {
		t.Fatalf("got %v", err)
	}
}
