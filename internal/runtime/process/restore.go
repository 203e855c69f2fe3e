package process

import (
	"cmp"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
)

var _ agent.Restorer = (*Runtime)(nil)

// RestoreFile implements agent.Restorer. One that an agent leaves behind goes with the trash.
func (r *Runtime) RestoreFile(app string) string { return r.Own("trash", "restore-"+app) }

// DropRestoreFile implements agent.Restorer.
func (r *Runtime) DropRestoreFile(app string) {
	if err := os.Remove(r.RestoreFile(app)); !errors.Is(err, fs.ErrNotExist) {
		r.Warn("cannot delete the file of a restore", err)
	}
}

// provideRestoreFile moves the file to where the command alone can read it, and where it is deleted when that ends.
func (in *instance) provideRestoreFile(plan Plan) error {
	if !in.Instance.Restore {
		return nil
	}
	dir, path := in.runtime.Own("run", in.Instance.ID, restoreDir), in.launch().RestoreFile
	// The file is open to all, since a container's root may become another user.
	return cmp.Or(os.MkdirAll(dir, 0o700), os.Rename(in.runtime.RestoreFile(in.Instance.App), path), os.Chmod(path, 0o444), os.Lchown(dir, plan.UID, plan.GID))
}

const restoreDir = "restore"

// sync makes durable all that has been written to the data's file systems.
func (d appData) sync() error {
	for _, path := range d.dirs() {
		dir, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close()); err != nil {
			return err
		}
	}
	return nil
}
