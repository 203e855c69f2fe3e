package process

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
)

// Launcher starts the processes that a Runtime looks after. It is called off the loop.
type Launcher interface {
	// Plan says how a job would start. An error is held against the release, unless it is Exhausted.
	Plan(job Job) (Plan, error)
	// Check runs the health command of a job that has started, until ctx ends.
	Check(ctx context.Context, job Job) error
	// Clean frees what an instance held, once its process is gone. The instance
	// may never have started.
	Clean(id string) error
}

// Plan is how one job starts.
type Plan struct {
	// UID and GID are given the app's data. With -1, it is left as it is.
	UID, GID int
	// StopSignal is 0 for SIGTERM.
	StopSignal unix.Signal
	// Start starts a session leader, with the job's Marker in its environment.
	Start func(output *os.File) (*exec.Cmd, error)
}

// Job is an instance, and what the machine gives it.
type Job struct {
	agent.Instance
	Port                  int
	Files, Data, Services string
	// common runs it as the common user, even if its app has its own.
	common bool
}

// Command is the instance's, or the hook's.
func (j Job) Command() []string {
	if j.Hook {
		return j.Spec.Hooks.BeforeRollout
	}
	return j.Spec.Command
}

// Environment adds the job's variables to some defaults.
func (j Job) Environment(env map[string]string) map[string]string {
	maps.Copy(env, j.Env)
	env["PORT"], env["LODESTAR_DATA"], env["LODESTAR_SERVICES"] = strconv.Itoa(j.Port), j.Data, j.Services
	return env
}

// List writes variables as exec takes them.
func List(env map[string]string) (list []string) {
	for _, name := range slices.Sorted(maps.Keys(env)) {
		list = append(list, name+"="+env[name])
	}
	return list
}

// Exhausted reports whether the machine ran out of something, or its disk failed.
func Exhausted(err error) bool {
	causes := []error{unix.EAGAIN, unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.EROFS}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// provideData makes an app's data directory a user's. If it was another's, as
// when an image changes its user, that one's files go with it.
func provideData(dir string, uid, gid int) error {
	if err := os.MkdirAll(dir, 0o700); err != nil || uid < 0 {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	owner := func(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
	top, err := root.Stat(".")
	if err != nil || owner(top) == uid {
		return err
	}
	err = fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if info, absent := root.Lstat(name); err == nil && absent == nil && name != "." && owner(info) == owner(top) {
			return root.Lchown(name, uid, gid)
		}
		return err
	})
	if err != nil {
		return err
	}
	return root.Lchown(".", uid, gid) // last, so that work cut short is taken up again
}
