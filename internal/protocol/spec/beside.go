package spec

import (
	"os"
	"path/filepath"
)

// Beside resolves a path that is written in a file. As in a shell's arguments,
// ".." leads out of the directory that holds the file, not out of a link to it.
// The result keeps the links in the file's path if it leads to the same place.
func Beside(file, path string) string {
	typed := joined(file, path)
	dir, err := filepath.EvalSymlinks(filepath.Dir(file))
	if err != nil || filepath.IsLocal(path) {
		return typed
	}
	actual := joined(filepath.Join(dir, filepath.Base(file)), path)
	if sameFile(typed, actual) {
		return typed
	}
	return actual
}

func joined(file, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

func sameFile(a, b string) bool {
	first, errFirst := os.Stat(a)
	second, errSecond := os.Stat(b)
	return errFirst == nil && errSecond == nil && os.SameFile(first, second)
}
