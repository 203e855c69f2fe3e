package process

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/spec"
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
	// The file is open to all, since a container's root may become another user. cp keeps its mode, and the app must be able to write to that copy.
	return cmp.Or(os.MkdirAll(dir, 0o700), os.Rename(in.runtime.RestoreFile(in.Instance.App), path), os.Chmod(path, 0o644), os.Lchown(dir, plan.UID, plan.GID))
}

const restoreDir = "restore"

// finishRestore follows a command that has ended with 0, and says why its restore is not whole all the same.
func (in *instance) finishRestore() (problem string) {
	// A command may end politely on the SIGTERM of a shutdown, and a power cut may have taken what it wrote.
	if in.adopted && in.handle == nil {
		return "it ended while no agent was running, as in a shutdown, so it may have been cut short"
	}
	err := in.data().sync()
	for _, volume := range spec.HostVolumes(in.Instance.Spec) {
		if !volume.ReadOnly {
			err = errors.Join(err, syncVolume(volume.Host))
		}
	}
	if err != nil {
		return "its data cannot be synced: " + err.Error()
	}
	return ""
}

// syncVolume syncs a whole file system, since a volume may be a vast tree of which the command has written little, or that the agent may not read.
func syncVolume(path string) error {
	volume, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil { // it is a socket, or the app's alone
		unix.Sync()
		return nil
	}
	defer volume.Close()
	return unix.Syncfs(int(volume.Fd()))
}

// sync makes all of the data durable. One syncfs would also wait for every other app's writes.
func (d appData) sync() (err error) {
	for _, dir := range d.dirs() {
		parent := filepath.Dir(dir)
		err = errors.Join(err, syncTree(dir), files.SyncDir(dir), files.SyncDir(parent), files.SyncDir(filepath.Dir(parent)))
	}
	return err
}

func syncTree(dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	const atOnce = 32 // they share commits of the journal
	var syncs errgroup.Group
	syncs.SetLimit(atOnce)
	err = files.Walk(root, func(name string, info fs.FileInfo) error {
		if name == "lost+found" { // it is root's, and the agent may not be
			return fs.SkipDir
		}
		if !info.IsDir() && !info.Mode().IsRegular() {
			return nil
		}
		switch file, err := root.Open(name); {
		case err == nil:
			syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		case !errors.Is(err, fs.ErrNotExist): // the cluster may have just taken it from the outbox
			return err
		}
		return nil
	})
	return errors.Join(err, syncs.Wait())
}
