package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/agent"
	"lodestar/internal/agent/applog"
	"lodestar/internal/wait"
)

// stopGrace is the wall time between SIGTERM and SIGKILL.
const stopGrace = 10 * time.Second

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
	freePort, err := in.takePort()
	defer freePort()
	if err != nil {
		exit.Refused, exit.Problem = true, err.Error()
	} else if in.handle == nil {
		exit.Refused, exit.Problem = in.start()
	}
	if in.handle != nil {
		if !in.attend() {
			return
		}
		exit.Lost, exit.Problem = in.reap()
	}
	in.runtime.cleanUp(in.Instance.ID, in.record)
	_ = os.Remove(in.runtime.Own("instances", in.Instance.ID)) // one that is left is dropped at the next start
	exit.Problem = strings.ToValidUTF8(exit.Problem, "?")
	freePort() // before the next instance can want it
	in.runtime.emit(exit)
}

// start starts the process, or says whether the machine is to blame and why not.
func (in *instance) start() (refused bool, problem string) {
	plan, err := in.runtime.launcher.Plan(in.job())
	if err != nil {
		return Exhausted(err), err.Error()
	}
	in.StopSignal = plan.StopSignal
	output, err := in.provide(plan)
	if err != nil {
		return true, err.Error()
	}
	defer output.Close()
	if in.child, err = plan.Start(output); err != nil {
		return Exhausted(err), err.Error()
	}
	if in.PID = in.child.Process.Pid; in.open() != nil {
		in.signal(unix.SIGKILL)
		return false, fmt.Sprintf("it could not be watched, and was ended: %v", in.child.Wait())
	}
	in.Birth = birth(in.PID)
	in.runtime.Warn("cannot record an instance's process", in.save())
	return false, ""
}

func (in *instance) job() Job {
	r := in.runtime
	files := r.Release(in.Instance.Release)
	if in.OwnCopy {
		files = r.ReleaseFor(in.Instance.App, in.Instance.Release)
	}
	return Job{Instance: in.Instance, Port: in.Port, Files: files, Data: r.Path("data", in.Instance.App), Services: r.Path("services"), common: !in.OwnUser}
}

// provide sets up all that the process needs of the machine.
func (in *instance) provide(plan Plan) (output *os.File, err error) {
	r, data := in.runtime, in.job().Data
	var was unix.Stat_t
	if in.Instance.Hook && plan.UID >= 0 && unix.Stat(data, &was) == nil && int(was.Uid) != plan.UID {
		in.Lender = &[2]int{int(was.Uid), int(was.Gid)}
	}
	if err := errors.Join(in.save(), provideData(data, plan.UID, plan.GID)); err != nil {
		return nil, err
	}
	if output, err = r.CreateLog(in.Instance.App, in.Instance.Hook); err != nil {
		return nil, err
	}
	// Its owner can open it again, as /dev/stdout.
	return output, output.Chown(plan.UID, plan.GID)
}

// cleanUp follows a process's end. A hook gives the data back, since the old
// instance still runs, and goes on if the hook has failed.
func (r *Runtime) cleanUp(id string, ended record) {
	if lender := ended.Lender; lender != nil {
		r.Warn("cannot give an app its data back", provideData(r.Path("data", ended.Instance.App), lender[0], lender[1]))
	}
	r.Warn("cannot clean up after an instance", r.launcher.Clean(id))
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
		applog.Bound(alive, r.LogPath(in.Instance.App, in.Instance.Hook), func(err error) { r.Warn("cannot bound a log", err) })
	})
	if !in.Instance.Hook {
		helpers.Go(func() { in.watchHealth(alive) })
	}
	helpers.Go(func() {
		defer in.handle.Close()
		select {
		case <-alive.Done():
		case <-in.stopped.Done():
			if in.signal(cmp.Or(in.StopSignal, unix.SIGTERM)); wait.For(alive, stopGrace) {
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
