package applog

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

func TestAWriterBoundsItsLogEvenIfThatIsDeleted(t *testing.T) {
	const lines, width = 200_000, 100
	dir := filepath.Join(t.TempDir(), "logs")
	path := filepath.Join(dir, "log")
	w := NewWriter(path)
	defer w.Close()
	fmt.Fprintln(w, "deleted")
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	for line := range lines {
		fmt.Fprintf(w, "%0*d\n", width-1, line)
	}
	var size int64
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, _ := entry.Info()
		size += info.Size()
	}
	if size < Keep || size > 2*Keep+4096 {
		t.Errorf("the log takes %d bytes", size)
	}
	const wanted = Keep / width // so that it spans both parts
	tail, dropped, err := Tail(path, wanted*width)
	if first := fmt.Sprintf("%099d\n", lines-wanted); err != nil || len(tail) != wanted*width || !strings.HasPrefix(string(tail), first) || dropped != lines-wanted {
		t.Errorf("%d bytes after %d lines, %v", len(tail), dropped, err)
	}
}

func TestAWriterOutlivesAFullDiskAndSaysWhatWasLost(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("small", dir, "tmpfs", 0, "size=64k"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	path, filler := filepath.Join(dir, "log"), filepath.Join(dir, "filler")
	w := NewWriter(path)
	defer w.Close()
	_ = os.WriteFile(filler, make([]byte, 1<<20), 0o600)
	if _, err := fmt.Fprintln(w, "lost"); err != nil || os.Remove(filler) != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(w, "kept")
	if tail, _, err := Tail(path, 100); string(tail) != "\nlodestar: 5 bytes of output could not be written\nkept\n" {
		t.Errorf("got %q, %v", tail, err)
	}
}
