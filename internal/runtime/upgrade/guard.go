package upgrade

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"lodestar/internal/platform/procs"
)

const (
	stopWithin  = 10 * time.Second
	outputBytes = 2 << 10
)

// guard runs the node under a candidate until that proves itself, ends or runs
// out of time. It returns the end of its output, and nil if it proved itself.
func guard(ctx context.Context, path string, judge *Judge, logs io.Writer) (output []byte, verdict error) {
	heard, mouth, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer heard.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	printed := &tail{logs: logs}
	candidate := exec.CommandContext(ctx, path, os.Args[1:]...)
	candidate.Env = append(os.Environ(), trialEnv+"=1")
	candidate.Stdout, candidate.Stderr, candidate.ExtraFiles = printed, printed, []*os.File{mouth}
	candidate.SysProcAttr = &syscall.SysProcAttr{}
	candidate.Cancel = func() error { return candidate.Process.Signal(syscall.SIGTERM) }
	candidate.WaitDelay = stopWithin
	err = procs.StartTethered(candidate.SysProcAttr, candidate.Start)
	mouth.Close()
	if err != nil {
		return nil, fmt.Errorf("the new program cannot start: %w", err)
	}
	defer context.AfterFunc(ctx, func() { heard.Close() })()

	verdict = listen(heard, judge)
	stop()
	_ = candidate.Wait() // its status is in ProcessState
	if errors.Is(verdict, io.EOF) {
		verdict = fmt.Errorf("the new program ended (%v)", candidate.ProcessState)
	}
	return printed.kept, verdict
}

// pipe is what a candidate speaks into.
type pipe interface {
	io.Reader
	SetReadDeadline(time.Time) error
}

func listen(heard pipe, judge *Judge) error {
	began := time.Now()
	for lines := bufio.NewReader(heard); ; {
		if err := heard.SetReadDeadline(began.Add(judge.Limit())); err != nil {
			return err
		}
		line, err := lines.ReadString('\n')
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return judge.Overdue()
		} else if err != nil {
			return err
		}
		if over, verdict := judge.Hear(line, time.Since(began)); over {
			return verdict
		}
	}
}

// tail passes output on and keeps its end. A log that cannot be written must
// not fail the candidate.
type tail struct {
	logs io.Writer
	kept []byte
}

func (t *tail) Write(data []byte) (int, error) {
	_, _ = t.logs.Write(data)
	t.kept = append(t.kept, data...)
	t.kept = t.kept[max(0, len(t.kept)-outputBytes):]
	return len(data), nil
}
