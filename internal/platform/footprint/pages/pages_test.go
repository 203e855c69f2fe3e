package pages

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestOnlyPagesThatTheFileStillHasAreDropped(t *testing.T) {
	const smaps = `1000-2000 r-xp 00000000 fe:00 7   /usr/bin/lodestar (deleted)
Rss:                   4 kB
Anonymous:             0 kB
VmFlags: rd ex mr mw me
2000-3000 r--p 00001000 fe:00 7   /usr/bin/lodestar
Anonymous:             4 kB
3000-4000 rw-p 00002000 fe:00 7   /usr/bin/lodestar
Anonymous:             0 kB
4000-5000 ---p 00000000 00:00 0
Anonymous:             0 kB
5000-6000 r-xp 00000000 00:00 0   [vdso]
Anonymous:             0 kB
`
	if got := unchangedFiles(strings.NewReader(smaps)); !slices.Equal(got, []mapping{{0x1000, 0x2000}}) {
		t.Fatalf("%x", got)
	}
}

func TestAProcessRunsOnWithoutItsPages(t *testing.T) {
	Drop()
	if smaps, err := os.ReadFile("/proc/self/smaps"); err != nil || len(unchangedFiles(bytes.NewReader(smaps))) == 0 {
		t.Fatalf("the program's own mappings were not found: %v", err)
	}
}
