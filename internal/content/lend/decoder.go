package lend

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/patch"
	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/wait"
)

// An errand has a process of its own, which is this program under another name. Go cannot give some of a
// process's goroutines a lower priority, and the kernel can end this one for memory without harm to the agent.
const decoderName = "lodestar-decoder"

func init() {
	if len(os.Args) != 2 || os.Args[0] != decoderName {
		return
	}
	// Neither is needed for a right answer. The second keeps apps that share the agent's user from reading its memory.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	memory, err := strconv.Atoi(os.Args[1])
	if err != nil || patch.Answer(context.Background(), os.Stdout, os.Stdin, memory) != nil {
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

const (
	// lowest is the niceness at which a process gets a seventieth of a core that another wants.
	lowest = 19
	// A decoder that gets less than leastShare of a core for a whole look is in the apps' way, and gives up.
	leastShare = 0.4
)

type decoder struct{ look time.Duration }

// answer is patch.Answer in a decoder's process.
func (d decoder) answer(ctx context.Context, w io.Writer, request io.Reader, memory int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answering atomic.Bool
	cmd := exec.CommandContext(ctx, "/proc/self/exe", strconv.Itoa(memory))
	cmd.Args[0], cmd.Dir, cmd.Env, cmd.SysProcAttr = decoderName, "/", []string{}, &syscall.SysProcAttr{Setpgid: true}
	cmd.Stdout = writerFunc(func(p []byte) (int, error) {
		answering.Store(true)
		return w.Write(p)
	})
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := procs.StartTethered(cmd.SysProcAttr, cmd.Start); err != nil {
		return err
	}
	// A group's priority is that of all its threads.
	if err = unix.Setpriority(unix.PRIO_PGRP, cmd.Process.Pid, lowest); err == nil {
		_, err = io.Copy(input, request)
	}
	go func() {
		if d.starves(ctx, cmd.Process.Pid) && !answering.Load() {
			cancel()
		}
	}()
	return errors.Join(err, input.Close(), cmd.Wait())
}

// starves returns once a process has had too little for a whole look, or else is false when ctx ends.
func (d decoder) starves(ctx context.Context, pid int) bool {
	for before, _ := procs.Find(pid); wait.For(ctx, d.look); {
		now, _ := procs.Find(pid)
		if (now.CPU - before.CPU).Seconds() < leastShare*d.look.Seconds() {
			return true
		}
		before = now
	}
	return false
}
