// Package pages lets go of a program's own pages. It is apart from footprint for the shim, which may import little.
package pages

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Drop frees the pages of the program's file, most of which belong to other roles
// and ran only to initialise them. What is needed is read again.
func Drop() {
	smaps, err := os.Open("/proc/self/smaps")
	if err != nil {
		return
	}
	defer smaps.Close()
	for _, m := range unchangedFiles(smaps) {
		// The kernel frees no page that another process maps, so each lets go of
		// those for the last to free. Both are only advice.
		for _, advice := range []uintptr{unix.MADV_PAGEOUT, unix.MADV_DONTNEED} {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.from, m.to-m.from, advice)
		}
	}
}

type mapping struct{ from, to uintptr }

// unchangedFiles lists the mappings in smaps that can be read again from their
// files. One that a loader relocated is read-only too, but has anonymous pages.
func unchangedFiles(smaps io.Reader) (found []mapping) {
	var last mapping
	readOnlyFile := false
	for lines := bufio.NewScanner(smaps); lines.Scan(); {
		// Most lines are counts of no interest, and a shim keeps its garbage.
		if key, _, _ := bytes.Cut(lines.Bytes(), []byte(" ")); bytes.HasSuffix(key, []byte(":")) && string(key) != "Anonymous:" {
			continue
		}
		switch fields := strings.Fields(lines.Text()); {
		case len(fields) < 2:
		case fields[0] != "Anonymous:":
			_, err := fmt.Sscanf(fields[0], "%x-%x", &last.from, &last.to)
			readOnlyFile = err == nil && !strings.Contains(fields[1], "w") && len(fields) > 5 && strings.HasPrefix(fields[5], "/")
		case readOnlyFile && fields[1] == "0":
			found = append(found, last)
		}
	}
	return found
}
