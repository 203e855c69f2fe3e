package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
)

// efforts prints what each effort costs on each pair, as an upgrade or as a first install.
func efforts(dir string, names []string, install bool) error {
	olds, err := filepath.Glob(filepath.Join(dir, "1.tar"))
	if err != nil {
		return err
	}
	heading("Pair", "Changed", "Guess", "Effort", "Bytes", "Make, core-seconds", "Wall", "Apply, core-seconds", "Wall")
	for _, old := range olds {
		if err := effortsOn(filepath.Dir(old), names, install); err != nil {
			return err
		}
	}
	return nil
}

func effortsOn(dir string, names []string, install bool) error {
	ctx, chunks := context.Background(), &releasetest.Memory{}
	target, err := release.Read(ctx, filepath.Join(dir, "2.tar"), chunks)
	if err != nil {
		return err
	}
	var base *release.Manifest
	var bases []*release.Manifest
	if !install {
		if base, err = release.Read(ctx, filepath.Join(dir, "1.tar"), chunks); err != nil {
			return err
		}
		bases = append(bases, base)
	}
	guessed, _, err := guess.Patch(ctx, target, base, chunks)
	for _, name := range names {
		effort := slices.Index(effortNames, name)
		if effort < 0 {
			return fmt.Errorf("%q is not one of %v", name, effortNames)
		}
		var made bytes.Buffer
		making := timed(func() {
			_, err = patch.Make(ctx, &made, target, chunks, patch.MakeOptions{Base: base, Effort: patch.Effort(effort)})
		})
		if err != nil {
			break
		}
		applying := timed(func() {
			_, err = patch.Apply(ctx, bytes.NewReader(made.Bytes()), bases, chunks, release.Discard, patch.ApplyOptions{})
		})
		if err != nil {
			break
		}
		row(filepath.Base(dir), target.UniqueSize(bases...), guessed, name, made.Len(), making, applying)
	}
	return err
}

var effortNames = []string{patch.Best: "best", patch.Fast: "fast", patch.Quick: "quick", patch.Rough: "rough", patch.Raw: "raw"}

// timed gives two cells: processor seconds, and wall seconds.
func timed(work func()) string {
	processor := func() float64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It cannot fail with these arguments.
		return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
	}
	before, began := processor(), time.Now()
	work()
	return fmt.Sprintf("%.2f | %.2f", processor()-before, time.Since(began).Seconds())
}

func profiled(path string, work func() error) error {
	if path != "" {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return work()
}
