package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// native launches a release's own programs, straight on the machine.
type native struct{ account }

func (n native) Plan(job Job) (Plan, error) {
	start := func(output *os.File) (*exec.Cmd, error) { return n.spawn(job, job.Command(), output) }
	return Plan{UID: n.uid, GID: n.gid, Start: start}, nil
}

func (n native) Check(ctx context.Context, job Job) error {
	cmd, err := n.spawn(job, job.Spec.Health.Exec, nil)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = unix.Kill(-cmd.Process.Pid, unix.SIGKILL) })()
	return cmd.Wait()
}

func (native) Clean(string) error { return nil }

// spawn starts a command in the release's directory, as the apps' user.
func (n native) spawn(job Job, argv []string, output *os.File) (*exec.Cmd, error) {
	dir, env := job.Files, job.Environment(map[string]string{"PATH": n.path, "HOME": job.Data})
	program, err := lookPath(argv[0], env["PATH"], dir)
	if err != nil {
		return nil, err
	}
	limits := job.Spec.Resources
	program, argv = limitMemory(limits.Memory, program, argv)
	// Another goroutine's fork can briefly hold a new file open for writing.
	for attempt := 0; ; attempt++ {
		cmd := &exec.Cmd{Path: program, Args: argv, Dir: dir, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
		cmd.Env = List(env)
		if output != nil {
			cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(cmd.Env, Marker(job.ID))
		}
		const mostAttempts = 8
		cmd.SysProcAttr.Credential = n.credential
		if err = n.within(func() error { return startOnCores(limits.CPU, cmd) }); !errors.Is(err, unix.ETXTBSY) || attempt == mostAttempts {
			return cmd, err
		}
		time.Sleep(time.Millisecond << attempt)
	}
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
