package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
)

// One program tells the next these through the environment. They are an
// interface between versions.
const (
	// installedEnv is the path of the installed program.
	installedEnv = "LODESTAR_INSTALLED"
	// programEnv is the name of the program that was handed over to.
	programEnv = "LODESTAR_PROGRAM"
	// trialEnv is set for a candidate, which has its guard's pipe as file 3.
	trialEnv = "LODESTAR_TRIAL"
)

const mostAttempts = 3

// Boot is a node's first step. It holds any trial that is due, and returns only
// in the program that is to run the node. Programs are kept in dir, and a
// candidate's output goes to logs.
func Boot(ctx context.Context, dir string, log *slog.Logger, logs io.Writer) (*Keeper, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	k := &Keeper{dir: dir, log: log}
	if k.mu.state, err = load[state](filepath.Join(dir, stateFile)); err != nil {
		return nil, err
	}
	s := &k.mu.state
	if os.Getenv(installedEnv) == "" {
		if err := os.Setenv(installedEnv, self); err != nil {
			return nil, err
		}
	}
	if os.Getenv(trialEnv) != "" {
		return k, k.standTrial()
	}
	if err := k.become(); err != nil || s.Trial == nil {
		return k, err
	}
	if err := k.holdTrial(ctx, logs); err != nil {
		return nil, err
	}
	return k, k.become()
}

// become returns only if this is the current program already.
func (k *Keeper) become() error {
	s := &k.mu.state
	if os.Getenv(programEnv) == s.Current.name() {
		return nil
	}
	err := errors.Join(k.verify(s.Current), os.Setenv(programEnv, s.Current.name()))
	if err == nil {
		err = syscall.Exec(k.path(s.Current), os.Args, os.Environ())
	}
	if s.Current.Release.IsZero() {
		return fmt.Errorf("running the installed program: %w", err)
	}
	k.log.Error("cannot run the upgraded program, so the installed one runs", "error", err)
	s.Current = program{}
	if err := k.saveLocked(); err != nil {
		return err
	}
	return k.become()
}

// holdTrial gives the verdict on the candidate. On a full disk there is none,
// and the node carries on as it was.
func (k *Keeper) holdTrial(ctx context.Context, logs io.Writer) error {
	s := &k.mu.state
	t := s.Trial
	t.Attempts++
	if err := k.saveLocked(); err != nil {
		k.log.Warn("putting off an upgrade", "error", err)
		s.Trial = nil
		return nil
	}
	k.log.Info("trying another program", "release", t.Program.Release.Short(), "generation", t.Generation)
	var output []byte
	err := k.verify(t.Program)
	if t.Attempts > mostAttempts {
		err = fmt.Errorf("the node went down during each of %d trials", mostAttempts)
	} else if err == nil {
		output, err = guard(ctx, k.path(t.Program), *t, logs)
	}
	if ctx.Err() != nil { // a stop on purpose is not held against it
		t.Attempts--
		return errors.Join(ctx.Err(), k.saveLocked())
	}
	if s.Trial, s.Failure = nil, nil; err != nil {
		k.log.Error("going back to the program before", "problem", err)
		s.Failure = &Failure{Release: t.Program.Release, Generation: t.Generation, Problem: err.Error(), Output: output}
	} else {
		k.log.Info("the program has proved itself", "release", t.Program.Release.Short())
		s.Current, s.Previous, s.Generation = t.Program, s.Current, t.Generation
	}
	if err := k.saveLocked(); err != nil {
		k.log.Warn("cannot save a trial's verdict", "error", err)
	}
	return nil
}

// Restart starts this process again, which holds any trial that is due. A
// candidate cannot, and must end instead.
func (k *Keeper) Restart() error {
	if k.guard != nil {
		return errors.New("the program is on trial")
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(self, os.Args, os.Environ())
}

func (k *Keeper) path(p program) string {
	if p.Release.IsZero() {
		return os.Getenv(installedEnv)
	}
	return filepath.Join(k.releaseDir(p.Release), p.File)
}

func (k *Keeper) verify(p program) error {
	if p.Release.IsZero() {
		return nil
	}
	sum, err := syncAndHash(k.path(p))
	if err == nil && sum != p.Sum {
		return fmt.Errorf("%s is damaged", k.path(p))
	}
	return err
}
