package shim

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A shim may have an errand besides its command. The package that knows the errand then calls Serve, from its own init.
const errandVariable = "LODESTAR_SHIM_ERRAND"

func isShim() bool { return len(os.Args) > 0 && filepath.Base(os.Args[0]) == Name }

// GiveErrand is for a Command that has yet to start. An errand may make any amount of garbage, so that is collected as usual.
func GiveErrand(cmd *exec.Cmd, errand string) {
	cmd.Env = append(cmd.Env, errandVariable+"="+errand, "GOGC=50", "GOMEMLIMIT=off")
}

// Errand is empty unless this process is a shim that has one.
func Errand() string {
	if !isShim() {
		return ""
	}
	return os.Getenv(errandVariable)
}

// Finish ends an errand, after the command. It returns once ctx ends, if not before, and says what of the command's work is undone.
type Finish func(ctx context.Context) error

// leastFinish is the time that an errand has, however the command has ended.
const leastFinish = 2 * time.Second

// finishErrand follows the end of the last process. A command that failed is soon given up, so that it can start again.
// One that IsWork keeps the rest of its time, and fails if the errand does. Any other has the rest of its grace.
func (t *tree) finishErrand(finish Finish, stops <-chan os.Signal) {
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	succeeded := t.outcome.Problem == "" && !t.outcome.TimedOut
	isAwaited := t.IsWork && succeeded && !t.outcome.Interrupted
	giveUpAt := func(end time.Time) { time.AfterFunc(max(leastFinish, time.Until(end)), giveUp) }
	switch {
	case !succeeded:
		giveUpAt(time.Now())
	case !isAwaited:
		giveUpAt(t.killAt)
	case t.Timeout != 0:
		giveUpAt(t.began.Add(t.Timeout))
	}
	go func() {
		select {
		case <-stops:
			giveUpAt(time.Now().Add(t.Grace))
		case <-ctx.Done():
		}
	}()
	if err := finish(ctx); err != nil && isAwaited {
		t.outcome.Problem = err.Error()
	}
}

// Serve is the rest of a shim's life. If its errand could not begin, the command does not either.
func Serve(finish Finish, unbegun error) {
	serve(finish, unbegun)
	syscall.Exit(0)
}
