package filestest

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Unsynced lists the files under dir with bytes that a power cut would lose.
// It skips the test where the kernel or the file system cannot tell.
func Unsynced(t testing.TB, dir string) (names []string) {
	t.Helper()
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if _, err := probe.WriteString("probe"); err != nil || !dirty(probe) || probe.Sync() != nil || dirty(probe) {
		t.Skip("cachestat does not show unsynced pages here")
	}
	eachFile(dir, func(path string, _ fs.FileInfo) {
		if file, err := os.Open(path); err == nil {
			if dirty(file) {
				names = append(names, filepath.Base(path))
			}
			_ = file.Close()
		}
	})
	return names
}

func dirty(file *os.File) bool {
	var stat unix.Cachestat_t
	return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0) == nil && stat.Dirty+stat.Writeback > 0
}
