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

	"lodestar/internal/wait"
)

// What a candidate says to its guard, a line each.
const (
	saidReady  = "ready"
	saidProven = "proven"
	// saidNeeded is repeated while its group could not bear its restart.
	saidNeeded = "needed"
)

const (
	// readyWithin bounds how long a candidate that hangs keeps its node down.
	readyWithin = 2 * time.Minute
	stopWithin  = 10 * time.Second
	// reprieve is how long a trial lasts, at least, after the candidate was needed.
	reprieve    = time.Minute
	outputBytes = 2 << 10
)

// guard runs the node under a candidate until that proves itself, ends or runs
// out of time. It returns the end of its output, and nil if it proved itself.
func guard(ctx context.Context, path string, t trial, logs io.Writer) (output []byte, verdict error) {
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
	candidate.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	candidate.Cancel = func() error { return candidate.Process.Signal(syscall.SIGTERM) }
	candidate.WaitDelay = stopWithin
	err = candidate.Start()
	mouth.Close()
	if err != nil {
		return nil, fmt.Errorf("the new program cannot start: %w", err)
	}
	defer context.AfterFunc(ctx, func() { heard.Close() })()

	verdict = listen(heard, t.Deadline)
	stop()
	_ = candidate.Wait() // its status is in ProcessState
	if errors.Is(verdict, io.EOF) {
		verdict = fmt.Errorf("the new program ended (%v)", candidate.ProcessState)
	}
	return printed.kept, verdict
}

func listen(heard *os.File, deadline time.Duration) error {
	began, limit, awaited := time.Now(), min(readyWithin, deadline), "ready"
	for lines := bufio.NewReader(heard); ; {
		if err := heard.SetReadDeadline(began.Add(limit)); err != nil {
			return err
		}
		switch line, err := lines.ReadString('\n'); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("the new program was not %s within %v", awaited, limit)
		case err != nil:
			return err
		case line == saidProven+"\n":
			return nil
		case line == saidReady+"\n":
			limit, awaited = max(limit, deadline), "steady and in touch"
		case line == saidNeeded+"\n":
			limit = max(limit, (time.Since(began) + reprieve).Round(time.Second))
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

// standTrial makes this process the candidate.
func (k *Keeper) standTrial() error {
	if k.mu.state.Trial == nil {
		return errors.New("this program was started for a trial, and there is none")
	}
	const guardPipe = 3
	syscall.CloseOnExec(guardPipe)
	k.guard = os.NewFile(guardPipe, "guard")
	return os.Unsetenv(trialEnv)
}

// Prove tells a candidate's guard once the node has been ready for long
// enough, and has been in touch if the program is new here. Either verdict
// restarts the node, so both are put off while it is needed. Outside a trial it
// returns at once.
func (k *Keeper) Prove(ctx context.Context, inTouch, needed func() bool) {
	if k.guard == nil {
		return
	}
	k.mu.Lock()
	t, known := *k.mu.state.Trial, k.mu.state.Previous.Release
	k.mu.Unlock()
	goingBack := t.Program.Release.IsZero() || t.Program.Release == known
	var since time.Time
	for wait.For(ctx, 200*time.Millisecond) {
		switch {
		case !k.Ready():
			since = time.Time{}
		case since.IsZero():
			since = time.Now()
			fmt.Fprintln(k.guard, saidReady)
		case needed():
			fmt.Fprintln(k.guard, saidNeeded)
		case time.Since(since) >= t.MinHealthy && (goingBack || inTouch()):
			fmt.Fprintln(k.guard, saidProven)
			return
		}
	}
}
