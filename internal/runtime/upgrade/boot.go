package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lodestar/internal/protocol/level"
)

// One program tells the next these through the environment. They are an
// interface between versions.
const (
	// installedEnv is the path of the installed program.
	installedEnv = "LODESTAR_INSTALLED"
	// installedLevelEnv is the highest level that it has.
	installedLevelEnv = "LODESTAR_INSTALLED_LEVEL"
	// programEnv is the name of the program that was handed over to.
	programEnv = "LODESTAR_PROGRAM"
	// trialEnv is set for a candidate, which has its guard's pipe as file 3.
	trialEnv = "LODESTAR_TRIAL"
	// countedEnv is set once this start of the node has been counted. It is
	// countedLate if the installed program did not do that.
	countedEnv, countedFirst, countedLate = "LODESTAR_COUNTED", "1", "late"
)

// Site is what Boot must know of a node's site.
type Site struct {
	Relay bool
	// Alone is set for a controller that, like a relay, has no other member to carry on for it.
	Alone bool
	// Level is the newest that an agent has heard of. Other nodes leave it zero, since
	// a program below their site's level refuses their data, and so never lasts.
	Level level.Level
}

// Boot is a node's first step. It holds any trial that is due, and returns only
// in the program that is to run the node. A candidate's output goes to logs.
func Boot(ctx context.Context, dir Dir, log *slog.Logger, logs io.Writer, site Site) (*Upgrader, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	u, err := Open(dir, log)
	if err != nil {
		return nil, err
	}
	if os.Getenv(installedEnv) == "" {
		if err := errors.Join(os.Setenv(installedEnv, self), os.Setenv(installedLevelEnv, level.Top.String())); err != nil {
			return nil, err
		}
	}
	u.lookBack(ctx)
	if os.Getenv(trialEnv) != "" {
		if err := u.checkPackage(site, os.Getenv(countedEnv) == countedFirst); err != nil {
			return nil, err
		}
		const guardPipe = 3
		syscall.CloseOnExec(guardPipe)
		return u, errors.Join(u.Stand(os.NewFile(guardPipe, "guard")), os.Unsetenv(trialEnv))
	}
	if err := u.countBoot(); err != nil {
		return nil, err
	}
	if err := u.become(dir); err != nil {
		return nil, err
	}
	if installedLevel(os.Getenv(installedLevelEnv)) < site.Level {
		u.putOffFallback()
	}
	judge := u.BeginTrial()
	if judge == nil {
		return u, nil
	}
	output, verdict := guard(ctx, dir.program(judge.trial.Program), judge, logs)
	if verdict == nil && (site.Relay || site.Alone) {
		output, verdict = startAgain(ctx, dir.program(judge.trial.Program), *judge.trial, logs)
	}
	if ctx.Err() != nil { // a stop on purpose is not held against it
		u.mu.state.Trial.Attempts--
		return nil, errors.Join(ctx.Err(), u.saveLocked())
	}
	u.EndTrial(output, verdict)
	return u, u.become(dir)
}

// countBoot counts this start of the node, unless the program that handed over to this one has.
func (u *Upgrader) countBoot() error {
	current, handedOver, counted := u.mu.state.Current, os.Getenv(programEnv) != "", os.Getenv(countedEnv)
	if counted != "" || !handedOver && !current.Steadies && !current.Release.IsZero() {
		return nil
	}
	u.countStart()
	if handedOver {
		return os.Setenv(countedEnv, countedLate)
	}
	return os.Setenv(countedEnv, countedFirst)
}

// startAgain sees that a candidate can start on what it has written. A node that is
// alone has nobody to carry on, and one that hung at its start would stay so.
func startAgain(ctx context.Context, path string, t trial, logs io.Writer) (output []byte, verdict error) {
	judge := newJudge(t)
	judge.again = true
	output, verdict = guard(ctx, path, judge, logs)
	if verdict != nil {
		verdict = fmt.Errorf("at its second start, %w", verdict)
	}
	return output, verdict
}

// become returns only if this is the current program already.
func (u *Upgrader) become(dir Dir) error {
	current := &u.mu.state.Current
	if os.Getenv(programEnv) == current.name() {
		return nil
	}
	err := u.VerifyCurrent()
	if err == nil {
		env := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, programEnv+"=") })
		err = syscall.Exec(dir.program(*current), os.Args, append(env, programEnv+"="+current.name()))
	}
	if current.Release.IsZero() {
		return fmt.Errorf("running the installed program: %w", err)
	}
	u.FallBack(err)
	return u.become(dir)
}

// Restart starts this process again, which holds any trial that is due. A
// candidate cannot, and must end instead.
func (u *Upgrader) Restart() error {
	if u.judge != nil {
		return errors.New("the program is on trial")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(self, os.Args, os.Environ())
}

// program is the path of a program's file.
func (d Dir) program(p program) string {
	if p.Release.IsZero() {
		return os.Getenv(installedEnv)
	}
	return filepath.Join(d.Release(p.Release), p.File)
}
