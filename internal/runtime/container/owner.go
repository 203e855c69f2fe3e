package container

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"lodestar/internal/runtime/process"
)

// An image that was built to run as root writes wherever it likes, as nginx does in /run and /var/cache. The user
// who runs it in root's place is therefore shown root's files as its own. That gives it nothing outside its writable layer.

// owners remembers which layers have a file of the fallback user's.
type owners struct{ byLayer sync.Map }

// has takes a layer's directory, whose files never change.
func (o *owners) has(layer string, uid uint32) bool {
	if found, known := o.byLayer.Load(layer); known {
		return found.(bool)
	}
	found := false
	err := filepath.Walk(layer, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid == uid {
			found = true
			return fs.SkipAll
		}
		return err
	})
	if err == nil {
		o.byLayer.Store(layer, found)
	}
	return found || err != nil
}

// mountRoot mounts an instance's file system, on a doomed thread. Showing root's files as the user's takes Linux 5.19.
// It also shows the user's own as root's, so those are given back, which copies them to the writable layer.
func (l *launcher) mountRoot(image unpacked, bundle string, runAs user) error {
	upper := filepath.Join(bundle, "upper")
	mount := func() error {
		return image.mount(filepath.Join(bundle, bundleRoot), upper, filepath.Join(bundle, "work"))
	}
	if !runAs.forRoot {
		return mount()
	}
	var layers []string
	for _, link := range image.layers {
		layer, err := filepath.EvalSymlinks(filepath.Join(image.dir, link))
		if err != nil {
			return err
		}
		layers = append(layers, layer)
	}
	hasOwn := slices.ContainsFunc(layers, func(layer string) bool { return l.owners.has(layer, runAs.uid) })
	if process.OwnMounts() != nil || !process.AsOwner(layers, int(runAs.uid), mount) {
		return mount()
	}
	root := filepath.Join(bundle, bundleRoot)
	if !hasOwn {
		return os.Lchown(root, int(runAs.uid), -1)
	}
	return filepath.Walk(root, func(name string, info fs.FileInfo, err error) error { // nothing runs there yet
		if err != nil || info.Sys().(*syscall.Stat_t).Uid != 0 {
			return err
		}
		return os.Lchown(name, int(runAs.uid), -1)
	})
}
