package process

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

// Outbox is the directory of an app's boxes. It lies among the app's volumes, so that it has their
// owner. No volume's name begins so, and it does not count as data.
func (r *Runtime) Outbox(app string) string { return r.Path("volumes", app, agent.OutboxDir) }

// ProvideBox implements agent.Restorer. The app's first start gives the folder its owner.
func (r *Runtime) ProvideBox(app, name string) {
	r.Warn("cannot make the folder of a box", os.MkdirAll(filepath.Join(r.Outbox(app), name), 0o700))
}

// provideOutbox makes the folders that are missing, for whoever owns the app's data.
func (in *instance) provideOutbox() error {
	if len(in.Instance.Spec.Outbox) == 0 {
		return nil
	}
	top := in.runtime.Outbox(in.Instance.App)
	var data unix.Stat_t
	volumes, isRoots := filepath.Dir(top), in.data().isMarked()
	err := errors.Join(unix.Stat(in.data().dir, &data), os.MkdirAll(volumes, 0o700), provideFolder(top, data, isRoots))
	// A process goes there by the machine's own path. The way opens to its group alone, since an image's volume beside it may be open to all.
	if in.Instance.Spec.Runtime != spec.Container && os.Geteuid() == 0 {
		err = errors.Join(err, os.Chmod(filepath.Dir(volumes), 0o711), os.Lchown(volumes, -1, int(data.Gid)), os.Chmod(volumes, 0o710))
	}
	for name := range in.Instance.Spec.Outbox {
		err = errors.Join(err, provideFolder(filepath.Join(top, name), data, isRoots))
	}
	return err
}

// provideFolder leaves the owner of one that a root container has had. That may have given it to the user that it serves as.
func provideFolder(path string, like unix.Stat_t, isRoots bool) error {
	err := os.Mkdir(path, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if os.Geteuid() != 0 || err != nil && isRoots {
		return nil
	}
	return os.Lchown(path, int(like.Uid), int(like.Gid))
}
