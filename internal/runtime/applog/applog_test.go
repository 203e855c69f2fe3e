package applog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
)

func TestFloodIsBoundedAndItsDroppedLinesAreCounted(t *testing.T) {
	const lines, width = 300_000, 100
	path := filepath.Join(t.TempDir(), "log")
	file, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		output := bufio.NewWriter(file)
		defer output.Flush()
		for line := range lines {
			fmt.Fprintf(output, "%0*d\n", width-1, line)
		}
	}()
	Bound(ctx, path, func(err error) { t.Error(err) })

	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil || stat.Blocks*512 > 2*Keep+1<<20 {
		t.Errorf("%d bytes on disk, %v", stat.Blocks*512, err)
	}
	tail, dropped, err := Tail(path, 2*width+50)
	if want := fmt.Sprintf("%099d\n%099d\n", lines-2, lines-1); err != nil || string(tail) != want || dropped != lines-2 {
		t.Errorf("tail %q after %d lines, %v", tail, dropped, err)
	}
}

func TestTail(t *testing.T) {
	for _, c := range []struct {
		text, tail string
		dropped    int64
	}{
		{"", "", 0},
		{"ab\ncd\n", "ab\ncd\n", 0},
		{"x\nab\ncd\n", "ab\ncd\n", 1},
		{"xab\ncd\n", "cd\n", 1},
		{"x\n" + strings.Repeat("y", 20) + "\n", "yyyyy\n", 1},
	} {
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, []byte(c.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if tail, dropped, err := Tail(path, 6); err != nil || string(tail) != c.tail || dropped != c.dropped {
			t.Errorf("%q: got %q after %d lines, %v", c.text, tail, dropped, err)
		}
	}
}

func TestALogIsBoundedWhereHolesCannotBePunched(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("plain", dir, "ramfs", 0, ""); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	path := filepath.Join(dir, "log")
	if err := errors.Join(os.WriteFile(path, []byte(strings.Repeat("ab\n", Keep)), 0o600), trim(path)); err != nil {
		t.Fatal(err)
	}
	if tail, dropped, err := Tail(path, 100); len(tail) != 0 || dropped != Keep || err != nil {
		t.Errorf("got %q after %d lines, %v", tail, dropped, err)
	}
}
