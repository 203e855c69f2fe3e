// Package filestest measures and harms real directories, for tests.
package filestest

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func eachFile(dir string, visit func(path string, info fs.FileInfo)) {
	// A store may delete files meanwhile, so errors are passed over.
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(path, info)
		}
		return nil
	})
}

// Allocated is the disk space that the files under dir take.
func Allocated(dir string) (total int64) {
	eachFile(dir, func(_ string, info fs.FileInfo) { total += info.Sys().(*syscall.Stat_t).Blocks * 512 })
	return total
}

// Damage flips a bit wherever a file under dir holds these bytes.
func Damage(t testing.TB, dir string, content []byte) {
	t.Helper()
	found := false
	eachFile(dir, func(path string, _ fs.FileInfo) {
		data, _ := os.ReadFile(path)
		at := bytes.Index(data, content)
		if at < 0 {
			return
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(at))
		found = found || err == nil
	})
	if !found {
		t.Fatalf("no file under %s holds the bytes to damage", dir)
	}
}

// Crash returns a copy of dir as a killed process would leave it now.
func Crash(t testing.TB, dir string) string {
	t.Helper()
	copied := t.TempDir()
	eachFile(dir, func(path string, _ fs.FileInfo) {
		data, err := os.ReadFile(path)
		if err != nil {
			return
		}
		target := filepath.Join(copied, path[len(dir):])
		if err := os.MkdirAll(filepath.Dir(target), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(target, data, 0o600); err != nil {
			t.Fatal(err)
		}
	})
	return copied
}

// cacheLog names the file in which a test lists what it opens, for go test's cache.
const cacheLog = "test.testlogfile"

// Main is the TestMain of a package that limits the size of files. It keeps no
// cacheLog, since one failed write to that fails the whole run.
func Main(m *testing.M) {
	flag.Parse()
	if err := flag.Set(cacheLog, ""); err != nil {
		panic(err)
	}
	m.Run()
}

// WhileFull runs f while every write to a file in this process fails.
func WhileFull(t testing.TB, f func()) {
	t.Helper()
	if flag.Lookup(cacheLog).Value.String() != "" {
		t.Fatal("the package's TestMain must call filestest.Main")
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit) //nolint:errcheck // Restoring a limit cannot fail.
	f()
}
