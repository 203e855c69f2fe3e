package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/appdir"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/applog"
	"lodestar/internal/runtime/cgroup"
	"lodestar/internal/runtime/forward"
	"lodestar/internal/runtime/shim"
)

// instance is one command's processes, and the goroutine that looks after them.
type instance struct {
	record
	runtime *Runtime
	// adopted is true if an earlier agent started it. Otherwise shim is to be sent request.
	adopted bool
	shim    *shim.Shim
	request shim.Request
	// handle becomes readable when the watched process exits. It is nil if that has gone already.
	handle  *os.File
	outcome *shim.Outcome
	stopped context.Context
	stop    context.CancelFunc
	// killAt is set once an instance with no shim has been asked to stop.
	killAt time.Time
	// joinsServer is set if another instance of the app was running when this one was to start.
	joinsServer bool
	// keptLogs are those of its app that its start leaves.
	keptLogs []int
	// views are open while a hook or a successor of another user is being started.
	views views
	// cores are those that it is bound to, if its spec limits them.
	cores unix.CPUSet
	// endUse is called once its processes have gone.
	endUse func()
	// healthy is its newest verdict, and belongs to the loop. stoppedWell is set if it was healthy when asked to stop.
	healthy     bool
	stoppedWell atomic.Bool
	// running is set once the command has started, after which Port and Shim do not change.
	running atomic.Bool
	// afterStart, if it is set, is then called. It belongs to the loop.
	afterStart func()
}

func (in *instance) run() {
	defer in.stop()
	exit := agent.Event{ID: in.Instance.ID, Exited: true}
	freePort, err := in.takePort()
	defer freePort()
	if err == nil && !in.adopted {
		err = in.start()
	}
	switch {
	case err != nil:
		exit.Refused, exit.Problem = isMachinesFault(err), err.Error()
	case in.handle != nil && !in.attend():
		return
	default:
		in.reap()
		exit.Lost, exit.Refused, exit.Problem = in.judge()
		if in.outcome != nil {
			exit.OutOfMemory, exit.Unlogged = in.outcome.OutOfMemory, in.outcome.Unlogged
		}
	}
	if in.Instance.Restore && exit.Problem == "" {
		exit.Problem = in.finishRestore()
	}
	if succeeded := in.Instance.Hook && exit.Problem == ""; !succeeded && !in.stoppedWell.Load() {
		in.markFailed()
	}
	in.endUse()
	in.cleanUp()
	exit.Problem = strings.ToValidUTF8(exit.Problem, "?")
	freePort() // before the next instance can want it
	in.runtime.emit(exit)
}

// start starts and records the shim.
func (in *instance) start() error {
	ports, err := in.openForwards()
	for _, port := range ports {
		defer port.Close()
	}
	if err != nil {
		return Unfit(err)
	}
	r, launch := in.runtime, in.launch()
	if err := in.checkData(); err != nil { // so that no directory is made in the way of a restore
		return Unfit(err)
	}
	plan, err := r.launcher.Plan(launch)
	if err != nil {
		return err
	}
	in.StopSignal, in.request = plan.Signal, plan.Request
	in.request.Mask, in.request.Mark, in.request.IsWork = launch.Mask(), in.mark(), launch.Hook
	in.request.Log, in.request.Outcome, in.request.Grace = in.logPath(), in.outcomePath(), launch.Spec.Stop.Period()
	if l, by := r.config.Loop, in.Instance.StartBy; by != 0 {
		in.request.Expires = max(1, shim.Uptime()+time.Duration(float64(by-l.Elapsed())/l.Speed()))
	}
	in.request.Memory = int64(launch.Spec.Resources.Memory)
	if in.request.Memory != 0 {
		in.Cgroup = cgroup.Of(launch.ID)
		in.request.Cgroup = in.Cgroup
	}
	if cpu := launch.Spec.Resources.CPU; cpu != 0 && r.config.CPUQuotas && plan.Kind != shim.Container {
		in.CPUGroup = cgroup.OfCPU(launch.ID)
		in.request.CPU, in.request.CPUGroup = cpu, in.CPUGroup
	}
	if l := r.config.Loop; launch.Hook && launch.Spec.Schedule != "" { // the next run may start elsewhere after that
		in.request.Timeout = time.Duration(float64(agent.Limit(l, launch.Spec.Hooks.Timeout)) / l.Speed())
	}
	// With no mounts of its own, a restore would write an old dump over the data on a disk that is mounted late.
	if n, isNative := r.launcher.(*native); launch.Restore && isNative && !n.canMount {
		in.request.Guarded = in.data().dir
	}
	in.AsRoot = plan.Kind == shim.Container && plan.UID < 0
	unlock := r.lockData(launch.App)
	defer func() { in.views.close() }()
	err = r.WithRoom(func() error { return in.provide(plan) })
	unlock()
	if errors.Is(err, errTakesData) { // no later try would fare better
		return err
	} else if err != nil {
		return Unfit(err)
	}
	r.Recall(launch.App, launch.Spec)
	cmd := shim.Command(launch.ID)
	forward.Hand(cmd, ports)
	if plan.Kind == shim.Container && in.request.Timeout != 0 {
		shim.MakeFirst(cmd)
		in.request.IsFirst = true
	}
	if in.shim, err = shim.Start(cmd, plan.Start); err != nil {
		return err
	}
	in.Shim, in.ShimBirth = in.shim.PID, birth(in.shim.PID)
	if in.request.NeedsTethers() {
		err = in.shim.Guard(launch.ID, in.marks(), in.outcomePath())
	}
	if err := cmp.Or(err, in.save(), in.open(), in.checkData()); err != nil {
		in.shim.Close()
		in.handle.Close()
		return Unfit(errors.Join(err, cmd.Wait()))
	}
	return cmd.Process.Release() // reap waits for it, as it does for a shim from before an upgrade
}

func (in *instance) launch() Launch {
	r, id := in.runtime, in.Instance.ID
	files := r.Release(in.Instance.Release)
	if in.OwnCopy {
		files = r.ReleaseFor(in.Instance.App, in.Instance.Release)
	}
	return Launch{
		Instance: in.Instance, Port: in.Port, Files: files, Data: r.Path("data", in.Instance.App), Services: r.Path("services"),
		Config: r.Own("run", id, "files"), common: !in.OwnUser, views: &in.views, cores: in.cores,
		writers: r.writers(), forwards: in.Forwards, Outbox: r.Outbox(in.Instance.App), Used: in.usedDirs(),
		RestoreFile: r.Own("run", id, restoreDir, "file"),
	}
}

func (in *instance) access() appdir.Access {
	switch app := in.Instance.Spec; {
	case app.Runtime == spec.Container:
		return appdir.ReadOnly
	case len(app.Capabilities) > 0 || in.runtime.common == agentsOwn:
		return appdir.Privileged
	}
	return appdir.ByModes
}

func (in *instance) outcomePath() string { return in.runtime.Own("run", in.Instance.ID, "outcome") }

// provide sets up what any runtime's process needs of the machine.
func (in *instance) provide(plan Plan) error {
	r := in.runtime
	run := r.Own("run", in.Instance.ID)
	in.views.close() // those of an earlier try
	in.views = nil
	if err := errors.Join(in.save(), os.MkdirAll(run, 0o711), os.Chmod(run, 0o711), in.takeData(plan), in.provideOutbox()); err != nil {
		return err
	}
	log, err := r.CreateNumberedLog(in.Instance.App, in.Instance.Hook, in.Log, in.keptLogs)
	if err != nil {
		return err
	}
	return cmp.Or(log.Close(), in.provideRestoreFile(plan))
}

// markFailed has the instance's last words shown with the next one's log.
func (in *instance) markFailed() {
	in.runtime.Warn("cannot mark a log", applog.MarkFailed(in.logPath()))
}

// cleanUp follows the end of the processes.
func (in *instance) cleanUp() {
	r, id := in.runtime, in.Instance.ID
	if in.adopted { // release 2.0 may have started it, and the secrets go with the record
		r.Warn("cannot mask a log", applog.Remask(in.logPath(), in.Instance.Mask()))
	}
	r.Warn("cannot give an app its data back", in.returnData())
	r.Warn("cannot clean up after an instance", errors.Join(r.launcher.Clean(id), in.Cgroup.Remove(), in.CPUGroup.Remove(), r.cleanRun(id)))
	_ = os.Remove(r.Own("instances", id)) // one that is left is dropped at the next start
}

func (in *instance) open() error {
	pid, _ := in.watched()
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return err
	}
	if in.adopted && !in.lives() { // the number may have been another's by then
		return errors.Join(unix.ESRCH, unix.Close(fd))
	}
	in.handle = os.NewFile(uintptr(fd), "pidfd")
	return nil
}

// attend looks after the instance until it exits. It is false if the runtime
// was closed first.
func (in *instance) attend() (exited bool) {
	r := in.runtime
	alive, ended := context.WithCancel(r.closed)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer ended()
	running := sync.OnceFunc(func() {
		in.running.Store(true)
		r.config.Loop.Post(func() {
			if in.afterStart != nil {
				in.afterStart()
			}
		})
		if !in.Instance.Hook {
			helpers.Go(func() { in.watchHealth(alive) })
		}
	})
	helpers.Go(func() { in.passOnStop(alive) })
	context.AfterFunc(alive, func() { in.handle.Close() })
	if in.Shim == 0 {
		helpers.Go(func() {
			applog.Bound(alive, in.logPath(), func(err error) { r.Warn("cannot bound a log", err) })
		})
	}
	if in.adopted {
		helpers.Go(func() { in.watchEnding(alive) })
		running()
	} else {
		context.AfterFunc(alive, in.shim.Close)
		in.outcome = in.shim.Run(in.request, func(pid int) {
			if pid == 0 {
				r.emit(agent.Event{ID: in.Instance.ID, Ending: true})
				return
			}
			if in.request.IsFirst { // the number means nothing here
				pid = in.Shim
			}
			in.PID, in.Birth = pid, birth(pid)
			r.Warn("cannot record an instance's process", in.save())
			running()
		})
	}
	conn, err := in.handle.SyscallConn()
	return err == nil && conn.Read(func(fd uintptr) bool {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0
	}) == nil
}

// watchEnding tells of an adopted command's end, often enough that it cannot be proven meanwhile.
func (in *instance) watchEnding(alive context.Context) {
	const quickest, slowest = 100 * time.Millisecond, 10 * time.Second
	gap := min(max(time.Duration(float64(in.Instance.Spec.Rollout.MinHealthy)/in.runtime.config.Loop.Speed()/10), quickest), slowest)
	for !shim.IsEnding(in.outcomePath()) {
		if !wait.For(alive, gap) {
			return
		}
	}
	in.runtime.emit(agent.Event{ID: in.Instance.ID, Ending: true})
}

// passOnStop waits for a call of Stop.
func (in *instance) passOnStop(alive context.Context) {
	select {
	case <-alive.Done():
		return
	case <-in.stopped.Done():
	}
	if in.Shim != 0 {
		// Unlike askToStop, this opens no file, so it works in an agent that has run out of them.
		if handle, err := in.handle.SyscallConn(); err == nil { // each step fails only once the shim has gone
			_ = handle.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), unix.SIGTERM, nil, 0) })
		}
		return
	}
	in.askToStop()
	in.killAt = time.Now().Add(in.Instance.Spec.Stop.Period())
	if wait.For(alive, time.Until(in.killAt)) {
		in.signal(unix.SIGKILL)
	}
}

// reap finds out how the instance ended, and sees that nothing of it is left.
func (in *instance) reap() {
	// After an upgrade, the process that an earlier agent started is this one's child.
	var status unix.WaitStatus
	if pid, _ := in.watched(); in.handle != nil {
		if reaped, _ := unix.Wait4(pid, &status, unix.WNOHANG, nil); reaped == pid && in.Shim == 0 {
			in.outcome = &shim.Outcome{Problem: shim.Describe(status)}
		}
	}
	if in.outcome == nil {
		in.outcome = shim.ReadOutcome(in.outcomePath())
	}
	if in.outcome == nil || in.Shim == 0 {
		in.runtime.emit(agent.Event{ID: in.Instance.ID, Ending: true})
		in.endStrays(in.Instance.Spec.Stop.Period())
	}
}

// judge says who is to blame for the instance's end.
func (in *instance) judge() (lost, refused bool, problem string) {
	switch o := in.outcome; {
	case o == nil && in.Shim != 0 && in.adopted:
		return true, false, "its shim was killed, or the disk took no record of how it ended"
	case o == nil && in.Shim != 0:
		return true, false, "its shim was killed, so it was ended"
	case o == nil:
		return true, false, "it exited, with a status that only the agent before could see"
	case o.TimedOut:
		return false, false, fmt.Sprintf("still running after %v", in.Instance.Spec.Hooks.Timeout)
	case o.Interrupted && o.Problem == "" && in.Instance.Hook:
		return true, false, "it was stopped before it had ended"
	case o.OutOfMemory:
		return false, false, fmt.Sprintf("it ran out of memory at its limit of %v (%s)", in.Instance.Spec.Resources.Memory, o.Problem)
	case o.Problem != "" && in.request.Kind != shim.Container && isNoExec(in.launch().Files):
		return false, errors.Is(o.Errno, unix.EACCES), o.Problem + "; this machine's data directory is mounted noexec"
	default:
		return false, Exhausted(o.Errno) || errors.Is(o.Errno, unix.ETIME), o.Problem
	}
}

func isNoExec(dir string) bool {
	var mount unix.Statfs_t
	return unix.Statfs(dir, &mount) == nil && mount.Flags&unix.ST_NOEXEC != 0
}
