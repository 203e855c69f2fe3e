package release

import (
	"cmp"
	"io/fs"
	"os"
	"sync"
	"time"
)

// A file that is still being copied reads without an error, and would be shipped cut short. So
// each file and directory is looked at again once all have been read. A download may stall for
// longer than that takes, so a large file that is new must also have no writer.
const (
	largeFile = 1 << 20
	newWithin = time.Hour
)

// sighting is a file or a directory as it was before it was read.
type sighting struct {
	path     string
	size     int64
	modified int64
	large    bool
}

func sight(path string, info fs.FileInfo) sighting {
	return sighting{path, info.Size(), info.ModTime().UnixNano(), info.Mode().IsRegular() && info.Size() >= largeFile}
}

func (s sighting) check() error {
	info, err := os.Stat(s.path)
	if err != nil || sight(s.path, info) != s {
		return invalid("%s changed while it was being read; deploy once it is whole", s.path)
	}
	if s.large && time.Since(info.ModTime()) < newWithin && hasWriter(s.path) {
		return invalid("%s is still being written; deploy once it is whole", s.path)
	}
	return nil
}

// checkAll returns the first one's error.
func checkAll(sightings []sighting) error {
	errs := make([]error, workers())
	var lanes sync.WaitGroup
	for lane := range errs {
		lanes.Go(func() {
			for _, s := range sightings[lane*len(sightings)/len(errs) : (lane+1)*len(sightings)/len(errs)] {
				errs[lane] = cmp.Or(errs[lane], s.check())
			}
		})
	}
	lanes.Wait()
	return cmp.Or(errs...)
}

// CheckSteady looks once more at the large files, which may have grown during their upload.
// Small ones are left out, so that a pipeline may keep its log in the directory that it deploys.
func (a *Artifact) CheckSteady() error { return checkAll(a.Built.large) }
