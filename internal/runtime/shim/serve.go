package shim

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent/mask"
	"lodestar/internal/platform/footprint/pages"
	"lodestar/internal/runtime/applog"
)

// serve is a shim's whole life.
func serve(finishErrand Finish, unbegun error) {
	// Unlike ignoring a signal, catching it leaves the command its default.
	stops := make(chan os.Signal, 1)
	signal.Notify(stops, syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	// Whoever kills every lodestar by name means the nodes, and not their apps.
	_ = os.WriteFile("/proc/self/comm", []byte("app-shim"), 0)
	time.AfterFunc(5*time.Second, pages.Drop)

	var request Request
	if gob.NewDecoder(os.Stdin).Decode(&request) != nil {
		return
	}
	if request.Kind == Check {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			stops <- syscall.SIGTERM
		}()
	}
	// The agent may be gone, or the disk full. Either way is enough, and without both the outcome is unknown.
	agent := gob.NewEncoder(os.Stdout)
	started := func(pid int) {
		_ = agent.Encode(News{Main: pid})
		if pid == 0 && request.Kind != Check && request.Outcome != "" {
			_ = os.WriteFile(request.Outcome+endingSuffix, nil, 0o600)
		}
	}
	var last News
	if unbegun != nil {
		last.Outcome = failure(unbegun)
	} else {
		last.Outcome = run(request, stops, started, finishErrand)
	}
	if request.Outcome != "" {
		saveOutcome(request.Outcome, last.Outcome)
	}
	_ = agent.Encode(last)
}

func run(request Request, stops <-chan os.Signal, started func(pid int), finishErrand Finish) (outcome *Outcome) {
	output, finish, err := openOutput(request.Log, request.Mask)
	if err != nil {
		return failure(err)
	}
	defer func() { outcome.Unlogged = finish() }()
	t := &tree{Request: request, started: started}
	if t.mounts, err = watchMounts(t.Guarded); err != nil {
		return failure(err)
	}
	if t.Memory != 0 && t.Kind != Container {
		if t.Cgroup == "" || t.Cgroup.Create(t.Memory) != nil {
			t.Cgroup = ""
		} else {
			defer func() { _ = t.Cgroup.Remove() }() // the agent tries too
		}
	}
	if group := t.CPUGroup; group != "" {
		defer func() { _ = group.Remove() }() // the agent tries too
		if group.LimitCPU(t.CPU) != nil {
			t.CPUGroup = ""
		}
	}
	exits := make(chan os.Signal, 1)
	signal.Notify(exits, syscall.SIGCHLD)
	first, err := spawn(t.Request, output)
	if err != nil {
		return failure(err)
	}
	t.attend(first, exits, stops)
	if finishErrand != nil {
		t.finishErrand(finishErrand, stops)
	}
	return &t.outcome
}

func failure(err error) *Outcome {
	errno, _ := errors.AsType[syscall.Errno](err)
	return &Outcome{Problem: err.Error(), Errno: errno}
}

// openOutput returns what the command prints to. finish writes out the rest, and gives Outcome.Unlogged.
func openOutput(log string, secrets mask.Mask) (output *os.File, finish func() string, err error) {
	if log == "" {
		output, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
		return output, func() string { return "" }, err
	}
	printed, output, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	copied, writer := make(chan struct{}), applog.NewWriter(log)
	go func() {
		defer close(copied)
		masked := secrets.Writer(writer)
		copyOutput(masked, printed)
		_ = masked.Flush()
	}()
	finish = func() string {
		output.Close()
		// A process that is not the command's may have been handed the pipe.
		_ = printed.SetReadDeadline(time.Now().Add(2 * time.Second))
		<-copied
		return writer.Unwritten()
	}
	// Whichever user the command becomes can open it again, as /dev/stderr.
	return output, finish, output.Chmod(0o666)
}

// copyOutput copies to a log, which never fails, until the pipe ends or its deadline passes.
// What the pipe holds by then is still taken, since it may be the disk or the shim that was slow.
func copyOutput(log io.Writer, printed *os.File) {
	if _, err := io.Copy(log, collecting{printed}); err == nil {
		return
	}
	pipe, err := printed.SyscallConn()
	if err != nil {
		return
	}
	_ = pipe.Control(func(fd uintptr) { // it fails only for a closed file
		size, _ := unix.FcntlInt(fd, unix.F_GETPIPE_SZ, 0)
		rest := make([]byte, max(size, 0))
		if n, _ := unix.Read(int(fd), rest); n > 0 { // the pipe does not block
			_, _ = log.Write(rest[:n])
		}
	})
}
