package process

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/disk/files"
)

// appData is an app's data directory, and the directory of its image's volumes.
// Both go to whichever user the app runs as.
type appData struct{ dir, volumes string }

func (in *instance) data() appData {
	return appData{dir: in.runtime.Path("data", in.Instance.App), volumes: in.runtime.Path("volumes", in.Instance.App)}
}

func (in *instance) checkData() error {
	if in.Instance.CheckData == nil {
		return nil
	}
	return in.Instance.CheckData()
}

// rootMark is there from the start of a container that runs as root, which may leave
// files to any owner, until they are all one user's again. No volume's name begins so.
func (d appData) rootMark() string { return filepath.Join(d.volumes, "%root") }

func (d appData) isMarked() bool { return unix.Access(d.rootMark(), unix.F_OK) == nil }

func (d appData) mark() error {
	if d.isMarked() {
		return nil
	}
	if err := files.MakeDir(d.volumes); err != nil {
		return err
	}
	return cmp.Or(os.WriteFile(d.rootMark(), nil, 0o600), files.SyncDir(d.volumes))
}

func (d appData) unmark() error { return files.Remove(d.rootMark()) }

func (d appData) dirs() []string {
	dirs := []string{d.dir}
	volumes, _ := os.ReadDir(d.volumes) // most apps have none
	for _, volume := range volumes {
		if volume.IsDir() {
			dirs = append(dirs, filepath.Join(d.volumes, volume.Name()))
		}
	}
	return dirs
}

func (d appData) giveTo(uid, gid int) (err error) {
	all := d.isMarked()
	for _, dir := range d.dirs() {
		err = cmp.Or(err, provideDir(dir, uid, gid, all))
	}
	return err
}

// provideData is provideDir for what no root container has had.
func provideData(dir string, uid, gid int) error { return provideDir(dir, uid, gid, false) }

// provideDir makes a directory a user's, unless that is -1. If it was another's,
// that one's files go with it, or else all files do.
func provideDir(dir string, uid, gid int, all bool) error {
	if err := os.MkdirAll(dir, 0o700); err != nil || uid < 0 {
		return err
	}
	var top unix.Stat_t
	if err := unix.Stat(dir, &top); err != nil || int(top.Uid) == uid && !all {
		return err
	}
	return files.Give(dir, uid, gid, func(owner int) bool { return all || owner == int(top.Uid) })
}

// lockData lets one start at a time settle whose an app's data is. A hook could otherwise
// find a new directory before it had been given away, and return it to root as it ended.
func (r *Runtime) lockData(app string) (unlock func()) {
	stored, _ := r.dataLocks.LoadOrStore(app, new(sync.Mutex))
	lock := stored.(*sync.Mutex)
	lock.Lock()
	return lock.Unlock
}

// borrowData sees how a hook is to get data that is another user's: through views, or
// where there can be none, by owning it until it ends. What a root container has is left
// to a root hook as that container arranged it.
func (in *instance) borrowData(plan Plan) {
	data := in.data()
	var was unix.Stat_t
	if !in.Instance.Hook || unix.Stat(data.dir, &was) != nil {
		return
	}
	plain, other := was.Uid != 0 && !data.isMarked(), plan.UID >= 0 && int(was.Uid) != plan.UID
	if plain && other {
		var err error
		if in.views, err = openViews(data.dirs(), account{int(was.Uid), int(was.Gid)}, account{plan.UID, plan.GID}); err == nil {
			return
		}
		in.runtime.Warn("an app's data is its hook's alone while that runs", err)
	}
	if plain && in.AsRoot || other {
		in.Lender = &[2]int{int(was.Uid), int(was.Gid)}
	}
}

func (in *instance) takeData(plan Plan) error {
	if in.views != nil {
		return nil
	}
	data := in.data()
	switch err := data.giveTo(plan.UID, plan.GID); {
	case err != nil:
		return err
	case in.AsRoot:
		return data.mark()
	case in.Instance.Hook: // a root container may still run beside it
		return nil
	}
	return data.unmark()
}

// returnData follows a hook, since the old instance still runs, and goes on if the hook has failed.
func (in *instance) returnData() (err error) {
	data := in.data()
	if in.AsRoot && in.Instance.Hook {
		err = data.mark() // the old instance may have been restarted meanwhile
	}
	if in.Lender == nil {
		return err
	}
	if err := errors.Join(err, data.giveTo(in.Lender[0], in.Lender[1])); err != nil || !in.AsRoot {
		return err
	}
	return data.unmark()
}
