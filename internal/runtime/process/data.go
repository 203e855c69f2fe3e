package process

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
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

func (d appData) mark() error { return d.leaveMark(d.rootMark()) }

func (d appData) leaveMark(path string) error {
	if unix.Access(path, unix.F_OK) == nil {
		return nil
	}
	if err := files.MakeDir(d.volumes); err != nil {
		return err
	}
	return cmp.Or(os.WriteFile(path, nil, 0o600), files.SyncDir(d.volumes))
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

// givingPrefix and a user's number name a mark that is there while files are being given to that user. A directory changes
// hands last, so after a crash its owner would hide the files that had been given, if the next start were the old user's.
const givingPrefix = "%giving-"

func (d appData) givingMark(uid int) string {
	return filepath.Join(d.volumes, givingPrefix+strconv.Itoa(uid))
}

// partOwners are the users whose gift was cut short.
func (d appData) partOwners() (uids []int) {
	entries, _ := os.ReadDir(d.volumes) // most apps have none
	for _, entry := range entries {
		number, isMark := strings.CutPrefix(entry.Name(), givingPrefix)
		if uid, err := strconv.Atoi(number); isMark && err == nil {
			uids = append(uids, uid)
		}
	}
	return uids
}

// giveTo makes each directory a user's, unless that is -1. The files of its last owner go with it, or after a root container all do.
func (d appData) giveTo(uid, gid int) (err error) {
	if err := os.MkdirAll(d.dir, 0o700); err != nil || uid < 0 {
		return err
	}
	all, partOwners := d.isMarked(), d.partOwners()
	for _, dir := range d.dirs() {
		top, unread := ownerOf(dir)
		if err = cmp.Or(err, unread); unread != nil || top.uid == uid && !all && len(partOwners) == 0 {
			continue
		}
		if !all && hasEntries(dir) {
			if err := d.leaveMark(d.givingMark(uid)); err != nil {
				return err
			}
		}
		chosen := func(owner int) bool { return all || owner == top.uid || slices.Contains(partOwners, owner) }
		// The sync commits the file system's journal, before the marks go.
		err = cmp.Or(err, files.Give(dir, uid, gid, chosen), files.SyncDir(dir))
	}
	for _, given := range d.partOwners() {
		if err == nil {
			err = os.Remove(d.givingMark(given))
		}
	}
	return err
}

func hasEntries(path string) bool {
	dir, err := os.Open(path)
	if err != nil {
		return true
	}
	defer dir.Close()
	return !isEmpty(dir)
}

func ownerOf(path string) (account, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return account{int(stat.Uid), int(stat.Gid)}, err
}

// provideData makes one directory a user's, unless that is -1. If it was another's, that one's files go with it.
func provideData(dir string, uid, gid int) error {
	if err := os.MkdirAll(dir, 0o700); err != nil || uid < 0 {
		return err
	}
	top, err := ownerOf(dir)
	if err != nil || top.uid == uid {
		return err
	}
	return files.Give(dir, uid, gid, func(owner int) bool { return owner == top.uid })
}

// lockData lets one start at a time settle whose an app's data is. A hook could otherwise
// find a new directory before it had been given away, and return it to root as it ended.
func (r *Runtime) lockData(app string) (unlock func()) {
	stored, _ := r.dataLocks.LoadOrStore(app, new(sync.Mutex))
	lock := stored.(*sync.Mutex)
	lock.Lock()
	return lock.Unlock
}
