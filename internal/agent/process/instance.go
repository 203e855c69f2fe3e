package process

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
	"lodestar/internal/agent/applog"
)

// stopGrace is the wall time between SIGTERM and SIGKILL.
const stopGrace = 10 * time.Second

// Ports are drawn from below Linux's ephemeral range, where no outgoing
// connection can take one before the app has bound it.
const lowestPort, portCount = 20000, 12768

// instance is one process group, and the goroutine that looks after it.
type instance struct {
	record
	runtime *Runtime
	// child is nil for an adopted instance.
	child *exec.Cmd
	// handle becomes readable when the process exits.
	handle  *os.File
	stopped context.Context
	stop    context.CancelFunc
}

func (in *instance) run() {
	defer in.stop()
	exit := agent.Event{ID: in.Instance.ID, Exited: true}
	if in.handle == nil {
		exit.Refused, exit.Problem = in.start()
	}
	if in.handle != nil {
		if !in.attend() {
			return
		}
		exit.Lost, exit.Problem = in.reap()
	}
	_ = os.Remove(in.runtime.path("instances", in.Instance.ID)) // one that is left is dropped at the next start
	exit.Problem = strings.ToValidUTF8(exit.Problem, "?")
	in.runtime.emit(exit)
}

// start starts the process, or says whether the machine is to blame and why not.
func (in *instance) start() (refused bool, problem string) {
	output, err := in.provide()
	if err != nil {
		return true, err.Error()
	}
	defer output.Close()
	argv := in.Instance.Spec.Command
	if in.Instance.Hook {
		argv = in.Instance.Spec.Hooks.BeforeRollout
	}
	if in.child, err = in.spawn(argv, output); err != nil {
		exhausted := slices.ContainsFunc([]error{unix.EAGAIN, unix.ENOMEM, unix.EMFILE, unix.ENFILE}, func(e error) bool { return errors.Is(err, e) })
		return exhausted, err.Error()
	}
	if in.PID = in.child.Process.Pid; in.open() != nil {
		in.signal(unix.SIGKILL)
		return false, fmt.Sprintf("it could not be watched, and was ended: %v", in.child.Wait())
	}
	in.Birth = birth(in.PID)
	in.runtime.warn("cannot record an instance's process", in.save())
	return false, ""
}

// provide sets up all that the process needs of the machine.
func (in *instance) provide() (output *os.File, err error) {
	r := in.runtime
	if in.Port = in.Instance.Spec.Port; in.Port == 0 || in.Instance.Hook {
		if in.Port, err = freePort(); err != nil {
			return nil, err
		}
	}
	data, log := r.path("data", in.Instance.App), r.logPath(in.Instance.App, in.Instance.Hook)
	err = errors.Join(os.MkdirAll(data, 0o700), os.Lchown(data, r.account.uid, r.account.gid), os.MkdirAll(filepath.Dir(log), 0o700), in.save())
	if err != nil {
		return nil, err
	}
	if output, err = applog.Create(log); err != nil {
		return nil, err
	}
	// Its owner can open it again, as /dev/stdout.
	return output, output.Chown(r.account.uid, r.account.gid)
}

func freePort() (int, error) {
	const attempts = 100
	var err error
	for range attempts {
		port := lowestPort + rand.IntN(portCount)
		var listener net.Listener
		if listener, err = net.Listen("tcp", loopback(port)); err == nil {
			return port, listener.Close()
		}
	}
	return 0, fmt.Errorf("no port is free: %w", err)
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// spawn starts a command in the release's directory, as the apps' user.
func (in *instance) spawn(argv []string, output *os.File) (*exec.Cmd, error) {
	r := in.runtime
	dir, data := r.path("releases", in.Instance.Release.String()), r.path("data", in.Instance.App)
	env := map[string]string{"PATH": r.account.path, "HOME": data}
	maps.Copy(env, in.Instance.Env)
	env["PORT"], env["LODESTAR_DATA"], env["LODESTAR_SERVICES"] = strconv.Itoa(in.Port), data, r.path("services")
	program, err := lookPath(argv[0], env["PATH"], dir)
	if err != nil {
		return nil, err
	}
	limits := in.Instance.Spec.Resources
	program, argv = limitMemory(limits.Memory, program, argv)
	// Another goroutine's fork can briefly hold a new file open for writing.
	for attempt := 0; ; attempt++ {
		cmd := &exec.Cmd{Path: program, Args: argv, Dir: dir, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
		for _, name := range slices.Sorted(maps.Keys(env)) {
			cmd.Env = append(cmd.Env, name+"="+env[name])
		}
		if output != nil {
			cmd.Stdout, cmd.Stderr, cmd.Env = output, output, append(cmd.Env, marker(in.Instance.ID))
		}
		const mostAttempts = 8
		cmd.SysProcAttr.Credential = r.account.credential
		if err = r.account.within(func() error { return startOnCores(limits.CPU, cmd) }); !errors.Is(err, unix.ETXTBSY) || attempt == mostAttempts {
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

func (in *instance) open() error {
	fd, err := unix.PidfdOpen(in.PID, unix.PIDFD_NONBLOCK)
	if err == nil {
		in.handle = os.NewFile(uintptr(fd), "pidfd")
	}
	return err
}

// attend looks after the process until it exits. It is false if the runtime
// was closed first.
func (in *instance) attend() (exited bool) {
	r := in.runtime
	alive, ended := context.WithCancel(r.closed)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer ended()
	helpers.Go(func() {
		applog.Bound(alive, r.logPath(in.Instance.App, in.Instance.Hook), func(err error) { r.warn("cannot bound a log", err) })
	})
	if !in.Instance.Hook {
		helpers.Go(func() { in.watchHealth(alive) })
	}
	helpers.Go(func() {
		defer in.handle.Close()
		select {
		case <-alive.Done():
		case <-in.stopped.Done():
			if in.signal(unix.SIGTERM); sleep(alive, stopGrace) {
				in.signal(unix.SIGKILL)
			}
			<-alive.Done()
		}
	})
	conn, err := in.handle.SyscallConn()
	return err == nil && conn.Read(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0
	}) == nil
}

// reap ends whatever the process left behind, and says how it exited.
func (in *instance) reap() (lost bool, problem string) {
	in.signal(unix.SIGKILL)
	if in.child == nil {
		return true, "it exited, with a status that only the agent before could see"
	}
	if err := in.child.Wait(); err != nil {
		return false, err.Error()
	}
	return false, ""
}

func (in *instance) signal(signal unix.Signal) {
	_ = unix.Kill(-in.PID, signal) // the group may be gone already
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
