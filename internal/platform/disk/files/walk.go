package files

import (
	"errors"
	"io/fs"
	"os"
	"path"
)

// Walk visits all that is under a root, parents first, and follows no link. Unlike
// fs.WalkDir, it enters a directory whose name is not UTF-8. What goes meanwhile is passed over,
// as is a directory for which visit returns fs.SkipDir.
func Walk(root *os.Root, visit func(name string, info fs.FileInfo) error) error {
	return walk(root, ".", visit)
}

func walk(root *os.Root, name string, visit func(string, fs.FileInfo) error) error {
	dir, err := root.OpenFile(name, os.O_RDONLY|onlyDirectory, 0)
	if os.IsNotExist(err) {
		return nil
	} else if err != nil {
		return err
	}
	entries, err := dir.Readdir(-1)
	dir.Close()
	for _, info := range entries {
		inner := path.Join(name, info.Name())
		if err == nil {
			err = visit(inner, info)
		}
		if errors.Is(err, fs.SkipDir) {
			err = nil
		} else if err == nil && info.IsDir() {
			err = walk(root, inner, visit)
		}
	}
	return err
}
