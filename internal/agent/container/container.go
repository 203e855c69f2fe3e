// Package container runs a release's image under runc.
//
// The process that the agent looks after is `runc run`, which passes on signals,
// output and the exit status. So containers are checked, logged, stopped and
// adopted as any process is.
//
//	DIR/container/releases/ID   the unpacked image, which instances share
//	DIR/container/bundles/ID    an instance's configuration, and what it writes
//	DIR/container/runc          runc's own state
package container

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent/process"
	"lodestar/internal/agent/shelf"
	"lodestar/internal/spec"
)

// cleanTimeout bounds `runc delete`, which waits for the container's processes to die.
const cleanTimeout = 30 * time.Second

type launcher struct {
	*shelf.Shelf
	config process.Config
	// fallback runs an image that names no user, or root.
	fallback user
}

// New returns the container runtime, beside the process runtime that config
// made. It works without runc: each start then fails, and says why.
func New(config process.Config, processes *process.Runtime) (_ *process.Runtime, err error) {
	l := &launcher{config: config, fallback: user{uid: nobody, gid: nobody}}
	if uid, gid := processes.User(); uid > 0 {
		l.fallback = user{uid: uint32(uid), gid: uint32(gid)}
	}
	if l.Shelf, err = shelf.Open(config.Loop, config.Dir, string(spec.Container), l.install); err != nil {
		return nil, err
	}
	l.Sweep(l.Own("bundles"), l.Clean)
	return processes.Sibling(l.Shelf, l)
}

// Available reports whether this machine can run containers.
func Available() bool { return checkRunc() == nil }

func checkRunc() error {
	if _, err := exec.LookPath("runc"); err != nil {
		return errors.New("runc is not on the agent's PATH; install it on this machine, as with apt install runc")
	}
	if os.Geteuid() != 0 {
		return errors.New("only an agent that runs as root can run containers")
	}
	return nil
}

func (l *launcher) runc(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "runc", append([]string{"--root", l.Own("runc")}, args...)...)
	cmd.SysProcAttr, cmd.Env = &syscall.SysProcAttr{Setsid: true}, []string{"PATH=" + os.Getenv("PATH")}
	return cmd
}

func (l *launcher) bundle(id string) string { return l.Own("bundles", id) }

func (l *launcher) Plan(job process.Job) (process.Plan, error) {
	if err := checkRunc(); err != nil {
		return process.Plan{}, err
	}
	config, err := installed(job.Files)
	if err != nil {
		return process.Plan{}, err
	}
	runAs, err := chooseUser(filepath.Join(job.Files, rootDir), job.Spec, config.User, l.fallback)
	if err != nil {
		return process.Plan{}, err
	}
	description, err := describe(job, config, runAs)
	if err != nil {
		return process.Plan{}, err
	}
	text, err := json.Marshal(description)
	plan := process.Plan{UID: int(runAs.uid), GID: int(runAs.gid), StopSignal: parseSignal(config.StopSignal)}
	if runAs.uid == 0 { // it reaches any data, and its image may give that to another user
		plan.UID, plan.GID = -1, -1
	}
	plan.Start = func(output *os.File) (*exec.Cmd, error) { return l.start(job, text, output) }
	return plan, err
}

func (l *launcher) start(job process.Job, description []byte, output *os.File) (*exec.Cmd, error) {
	bundle := l.bundle(job.ID)
	for _, name := range []string{"upper", "work", bundleRoot} {
		if err := os.MkdirAll(filepath.Join(bundle, name), 0o755); err != nil {
			return nil, err
		}
	}
	// The top of the upper directory is the container's /.
	if err := errors.Join(os.Chmod(filepath.Join(bundle, "upper"), 0o755), os.WriteFile(filepath.Join(bundle, "config.json"), description, 0o600)); err != nil {
		return nil, err
	}
	lower, err := filepath.Rel(bundle, filepath.Join(job.Files, rootDir))
	if err != nil {
		return nil, err
	}
	cmd := l.runc(context.Background(), "run", "--bundle", bundle, job.ID)
	cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(cmd.Env, process.Marker(job.ID))
	return cmd, process.OnDoomedThread(func() error {
		if err := mountRoot(bundle, lower); err != nil {
			return err
		}
		return cmd.Start()
	})
}

// mountRoot lays a writable layer over the image, in a mount namespace that only
// this thread and its children have. So no crash can leave a mount behind.
func mountRoot(bundle, lower string) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("containers need a mount namespace, which this machine refuses: %w", err)
	}
	// Relative paths keep a comma or colon in the agent's directory out of the options.
	if err := errors.Join(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""), unix.Chdir(bundle)); err != nil {
		return err
	}
	if err := unix.Mount("overlay", bundleRoot, "overlay", unix.MS_NODEV, "upperdir=upper,workdir=work,lowerdir="+lower); err != nil {
		return fmt.Errorf("containers need overlayfs, on a file system such as ext4 or XFS: mounting it in %s: %w", bundle, err)
	}
	return nil
}

func (l *launcher) Check(ctx context.Context, job process.Job) error {
	pidFile := filepath.Join(l.bundle(job.ID), "check.pid")
	defer os.Remove(pidFile)
	cmd := l.runc(ctx, append([]string{"exec", "--pid-file", pidFile, job.ID}, job.Spec.Health.Exec...)...)
	cmd.Cancel = func() error {
		text, _ := os.ReadFile(pidFile) // without it, the command has not begun
		if pid, err := strconv.Atoi(string(text)); err == nil && pid > 1 {
			return unix.Kill(-pid, unix.SIGKILL)
		}
		return cmd.Process.Kill()
	}
	cmd.WaitDelay = time.Second
	return cmd.Run()
}

func (l *launcher) Clean(id string) error {
	if _, err := os.Stat(l.Own("runc", id)); err == nil { // runc was killed, and the container may live on
		ctx, cancel := context.WithTimeout(context.Background(), cleanTimeout)
		defer cancel()
		if output, err := l.runc(ctx, "delete", "--force", id).CombinedOutput(); err != nil {
			return errors.Join(fmt.Errorf("runc delete: %w: %s", err, bytes.TrimSpace(output)), os.RemoveAll(l.bundle(id)))
		}
	}
	return os.RemoveAll(l.bundle(id))
}
