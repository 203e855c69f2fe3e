package container

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"lodestar/internal/runtime/process"
)

// An image that was built to run as root writes wherever it likes, as nginx does in /run and /var/cache. The user
// who runs it in root's place is therefore shown root's files as its own. That gives it nothing outside its writable layer.

// owners remembers whose files the layers have.
type owners struct{ byLayer sync.Map }

// shares are what it would cost to copy root's files in a layer, and the fallback user's, in bytes.
type shares struct{ root, user int64 }

// of takes a layer's directory, whose files never change.
func (o *owners) of(layer string, uid uint32) (found shares, _ error) {
	const perFile = 64 << 10 // making one takes about as long as writing that much
	if known, ok := o.byLayer.Load(layer); ok {
		return known.(shares), nil
	}
	err := filepath.Walk(layer, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		switch info.Sys().(*syscall.Stat_t).Uid {
		case 0:
			found.root += perFile + info.Size()
		case uid:
			found.user += perFile + info.Size()
		}
		return nil
	})
	if err == nil {
		o.byLayer.Store(layer, found)
	}
	return found, err
}

// mountRoot mounts an instance's file system, on a doomed thread. Showing root's files as the user's takes Linux 5.19.
// It also shows the user's own as root's, so a layer that is mostly the user's is shown as it is. What then seems
// root's is the lesser part of each layer. It is given to the user, which copies it to the writable layer.
func (l *launcher) mountRoot(image unpacked, bundle string, runAs user) error {
	upper := filepath.Join(bundle, "upper")
	mount := func() error {
		return image.mount(filepath.Join(bundle, bundleRoot), upper, filepath.Join(bundle, "work"))
	}
	if !runAs.forRoot {
		return mount()
	}
	var swapped []string
	hasOwn := false
	for _, link := range image.layers {
		layer, err := filepath.EvalSymlinks(filepath.Join(image.dir, link))
		if err != nil {
			return err
		}
		has, err := l.owners.of(layer, runAs.uid)
		if err != nil || has.user <= has.root {
			swapped = append(swapped, layer)
		}
		hasOwn = hasOwn || err != nil || has.user > 0
	}
	if process.OwnMounts() != nil || !process.AsOwner(swapped, int(runAs.uid), mount) {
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
		if size, _ := unix.Lgetxattr(name, "security.capability", nil); size > 0 { // another owner would end that
			return nil
		}
		return os.Lchown(name, int(runAs.uid), -1)
	})
}
