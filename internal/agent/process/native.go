package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent/shelf"
	"lodestar/internal/digest"
	"lodestar/internal/release"
)

// errNotApart is for a machine that has no way to keep apps from each other.
var errNotApart = errors.New("apps would share a user here, and the kernel has no Landlock to keep them from each other and from the node's keys; " +
	"run the agent as root, or on Linux 5.13 or later with Landlock on, or trust every app by setting appUser in its node.yaml")

// native launches a release's own programs, straight on the machine.
type native struct {
	*shelf.Shelf
	config   Config
	accounts accounts
	landlock landlock
	// path is the agent's PATH, less what apps cannot reach.
	path string
	// barrier is a directory on the way to the shelf that apps may not enter, or "".
	barrier string
}

func openNative(config Config) (n *native, err error) {
	n = &native{config: config, landlock: findLandlock()}
	install := func(app string, id digest.Sum, dir string) error {
		runAs, err := n.accounts.of(app)
		if err != nil {
			return err
		}
		return n.install(id, dir, runAs)
	}
	if n.Shelf, err = shelf.OpenPerApp(config.Loop, config.Dir, install); err != nil {
		return nil, err
	}
	n.Sweep(n.Path("tmp"), n.Clean)
	if n.accounts, err = openAccounts(config.User, n.Path("users")); err != nil {
		return nil, err
	}
	uid := n.accounts.common.uid
	if n.accounts.register != "" {
		uid = firstAppID
	}
	if n.accounts.common == agentsOwn {
		n.path = os.Getenv("PATH")
		// The thread that starts an app is confined with it, and so within its reach.
		return n, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	}
	n.path = strings.Join(slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(folder string) bool {
		return !filepath.IsAbs(folder) || outermostBarrier(folder, uid) != ""
	}), ":")
	n.barrier = outermostBarrier(n.Path(), uid)
	if err := OnDoomedThread(func() error { return tunnel(n.barrier, n.Path()) }); err != nil {
		return nil, fmt.Errorf("apps cannot enter %s (%w); run chmod o+x on it, or move the agent's data", n.barrier, err)
	}
	return n, nil
}

// install lays out a release that no other user can enter.
func (n *native) install(id digest.Sum, dir string, runAs account) error {
	if err := n.config.Install(id, dir, runAs.uid, runAs.gid); err != nil || runAs == agentsOwn {
		return err
	}
	return errors.Join(os.Lchown(dir, -1, runAs.gid), os.Chmod(dir, 0o750))
}

func (n *native) accountFor(job Job) (account, error) {
	if job.common {
		return n.accounts.common, nil
	}
	return n.accounts.of(job.App)
}

func (n *native) Plan(job Job) (Plan, error) {
	runAs, err := n.accountFor(job)
	if err != nil {
		return Plan{}, err
	}
	if !IsAppUser(runAs.uid) && n.landlock == 0 && n.config.User == "" && !job.common {
		return Plan{}, errNotApart
	}
	start := func(output *os.File) (*exec.Cmd, error) {
		var files unix.Stat_t
		if runAs != agentsOwn && unix.Stat(job.Files, &files) == nil && int(files.Gid) != runAs.gid { // it was laid out for the app's other user
			if err := n.install(job.Release, job.Files, runAs); err != nil {
				return nil, err
			}
		}
		return n.spawn(job, runAs, job.Command(), output)
	}
	return Plan{UID: runAs.uid, GID: runAs.gid, Start: start}, nil
}

func (n *native) Check(ctx context.Context, job Job) error {
	runAs, err := n.accountFor(job)
	if err != nil {
		return err
	}
	cmd, err := n.spawn(job, runAs, job.Spec.Health.Exec, nil)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = unix.Kill(-cmd.Process.Pid, unix.SIGKILL) })()
	return cmd.Wait()
}

func (n *native) Clean(id string) error { return release.Remove(n.temp(id)) }

// temp is an instance's TMPDIR.
func (n *native) temp(id string) string { return n.Path("tmp", id) }

// spawn starts a command in the release's directory.
func (n *native) spawn(job Job, runAs account, argv []string, output *os.File) (*exec.Cmd, error) {
	defaults := map[string]string{"PATH": n.path, "HOME": job.Data, "TMPDIR": n.temp(job.ID)}
	if IsAppUser(runAs.uid) { // it is not in /etc/passwd, and most programs then go by these
		defaults["USER"], defaults["LOGNAME"] = job.App, job.App
	}
	dir, env := job.Files, job.Environment(defaults)
	program, err := lookPath(argv[0], env["PATH"], dir)
	if err := cmp.Or(err, provideData(n.temp(job.ID), runAs.uid, runAs.gid)); err != nil {
		return nil, err
	}
	program, argv = limitMemory(job.Spec.Resources.Memory, program, argv)
	// Another goroutine's fork can briefly hold a new file open for writing.
	for attempt := 0; ; attempt++ {
		cmd := &exec.Cmd{Path: program, Args: argv, Dir: dir, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
		cmd.Env = List(env)
		if output != nil {
			cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(cmd.Env, Marker(job.ID))
		}
		if runAs != agentsOwn {
			cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(runAs.uid), Gid: uint32(runAs.gid)}
		}
		const mostAttempts = 8
		if err = OnDoomedThread(func() error { return n.enclose(job, runAs, cmd) }); !errors.Is(err, unix.ETXTBSY) || attempt == mostAttempts {
			return cmd, err
		}
		time.Sleep(time.Millisecond << attempt)
	}
}

// enclose narrows this thread to what a job may have, and starts a command from it.
func (n *native) enclose(job Job, runAs account, cmd *exec.Cmd) error {
	err := errors.Join(tunnel(n.barrier, n.Path()), keepToCores(job.Spec.Resources.CPU))
	if err == nil && !IsAppUser(runAs.uid) && n.landlock != 0 {
		err = n.landlock.restrict(confinement{
			hidden: append([]string{n.Path()}, n.config.Hidden...),
			shown:  []string{job.Services},
			// Not the log's directory, where a link could make the agent read out its own keys.
			own: []string{job.Files, job.Data, n.temp(job.ID), n.LogPath(job.App, job.Hook)},
		})
	}
	if err != nil {
		return err
	}
	return cmd.Start()
}

// lookPath is exec.LookPath for the instance's own PATH and directory.
func lookPath(name, path, dir string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	for _, folder := range filepath.SplitList(path) {
		if !filepath.IsAbs(folder) {
			folder = filepath.Join(dir, folder)
		}
		if found, err := exec.LookPath(filepath.Join(folder, name)); err == nil {
			return found, nil
		}
	}
	return "", fmt.Errorf("%s is not on the machine's PATH; write ./%[1]s for a file of the release", name)
}
