// Command patchbench measures "lodestar patch" beside xdelta3, bsdiff and zstd.
//
//	go run ./internal/lab/patchbench -lodestar ./lodestar PAIRS
//	go run ./internal/lab/patchbench -lodestar ./lodestar -generate binary:4GB:0.01,tree:50MB:0.001
//	go run ./internal/lab/patchbench -efforts best,fast,raw 'PAIRS/*'
//
// Each directory in PAIRS holds two releases, 1.tar and 2.tar. It prints Markdown tables.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/platform/units"
)

// rival is a public tool. In its arguments, OLD, NEW and PATCH stand for the files.
type rival struct{ name, command string }

var rivals = []rival{
	{"xdelta3", "xdelta3 -e -f -9 -S lzma -B 536870912 -s OLD NEW PATCH"},
	{"bsdiff", "bsdiff OLD NEW PATCH"},
	{"zstd", "zstd -q -f -19 --long=30 --patch-from=OLD NEW -o PATCH"},
}

type bench struct {
	lodestar, work string
	flags          []string
}

func main() {
	lodestar := flag.String("lodestar", "lodestar", "the binary to measure")
	generate := flag.String("generate", "", "measure generated artifacts, each KIND:SIZE:CHANGE, instead of pairs")
	// Measures the quickest effort, which took 5 processor seconds in place of 332 on terraform's first install.
	// Off because the best effort is the default; use it to compare them. See journal/measurements.md, under
	// Efforts.
	fast := flag.Bool("fast", false, "measure patch make --fast")
	// Shortens a run. Off because a size means little without the others'; use it to compare two builds. Its gain
	// was not measured; see journal/measurements.md.
	alone := flag.Bool("alone", false, "leave out the other tools")
	chosen := flag.String("efforts", "", "time these efforts in this process, such as best,raw, on the pairs that a pattern matches")
	install := flag.Bool("install", false, "with -efforts, time first installs")
	profile := flag.String("cpu-profile", "", "with -efforts, write a CPU profile to this file")
	flag.Parse()
	if (*generate == "") != (flag.NArg() == 1) {
		flag.Usage()
		os.Exit(2)
	}
	work, err := os.MkdirTemp("", "patchbench-")
	if err == nil {
		b := bench{lodestar: *lodestar, work: work, flags: []string{"-o", "json", "--fast=" + strconv.FormatBool(*fast)}}
		if *alone {
			rivals = nil
		}
		if *chosen != "" {
			err = profiled(*profile, func() error { return efforts(flag.Arg(0), strings.Split(*chosen, ","), *install) })
		} else if *generate != "" {
			err = b.generated(strings.Split(*generate, ","))
		} else {
			err = b.pairs(flag.Arg(0))
		}
		err = errors.Join(err, release.Remove(work))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "patchbench:", err)
		os.Exit(1)
	}
}

// usage is what one command took.
type usage struct {
	wall   time.Duration
	memory int64 // peak resident bytes
	// These come from lodestar's output.
	Seconds                  float64
	PatchBytes, ReleaseBytes int64
}

func (u usage) String() string {
	return fmt.Sprintf("%.1f s (%.1f), %d MB", u.wall.Seconds(), u.Seconds, u.memory/1e6)
}

func run(name string, args ...string) (u usage, output []byte, err error) {
	// A child's peak memory starts at its parent's, so reset that.
	debug.FreeOSMemory()
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		return u, nil, err
	}
	cmd, start := exec.Command(name, args...), time.Now()
	cmd.Stderr = os.Stderr
	if output, err = cmd.Output(); err != nil {
		return u, nil, fmt.Errorf("%s: %w", cmd, err)
	}
	return usage{wall: time.Since(start), memory: cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10}, output, nil
}

// roundTrip makes a patch and applies it, and checks that the files written are next's.
func (b bench) roundTrip(old, next string) (made, applied usage, err error) {
	file, dir := filepath.Join(b.work, "patch"), filepath.Join(b.work, "applied")
	made, output, err := run(b.lodestar, append([]string{"patch", "make", old, next, file}, b.flags...)...)
	if err != nil {
		return made, applied, err
	} else if err := json.Unmarshal(output, &made); err != nil {
		return made, applied, err
	}
	if applied, output, err = run(b.lodestar, "patch", "apply", old, file, dir, "-o", "json"); err != nil {
		return made, applied, err
	}
	want, err1 := stored(next)
	got, err2 := release.Read(context.Background(), dir, release.Discard)
	if err = errors.Join(err1, err2, json.Unmarshal(output, &applied), release.Remove(dir)); err == nil && got.ID() != want.ID() {
		err = fmt.Errorf("the patch did not rebuild %s", next)
	}
	return made, applied, err
}

// stored is the release that an artifact becomes, its images inflated.
func stored(path string) (*release.Manifest, error) {
	artifact, err := release.Open(context.Background(), path)
	if err != nil {
		return nil, err
	}
	defer artifact.Close()
	return inflate.Images(context.Background(), inflate.Guess(artifact.Manifest, artifact), artifact.Manifest, artifact)
}

func row(cells ...any) {
	for _, cell := range cells {
		fmt.Print("| ", cell, " ")
	}
	fmt.Println("|")
}

func heading(cells ...any) {
	row(cells...)
	fmt.Println(strings.Repeat("|---", len(cells)) + "|")
}

func (b bench) pairs(dir string) error {
	olds, err := filepath.Glob(filepath.Join(dir, "*", "1.tar"))
	if err != nil || len(olds) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no */1.tar", dir))
	}
	titles := []any{"Pair", "Release", "Lodestar", "Make", "Apply"}
	for _, r := range rivals {
		titles = append(titles, r.name)
	}
	heading(append(titles, "Least ÷ Lodestar")[:len(titles)+min(len(rivals), 1)]...)
	var logRatios float64
	for _, old := range olds {
		next := filepath.Join(filepath.Dir(old), "2.tar")
		made, applied, err := b.roundTrip(old, next)
		if err != nil {
			return err
		}
		cells := []any{filepath.Base(filepath.Dir(old)), units.Size(made.ReleaseBytes), made.PatchBytes, made, applied}
		var sizes []int64
		for _, r := range rivals {
			size, took, err := b.runRival(r, old, next)
			if err != nil {
				return err
			}
			sizes, cells = append(sizes, size), append(cells, fmt.Sprintf("%d, %.0f s", size, took.Seconds()))
		}
		if len(sizes) > 0 {
			ratio := float64(slices.Min(sizes)) / float64(made.PatchBytes)
			logRatios, cells = logRatios+math.Log(ratio), append(cells, fmt.Sprintf("%.2f", ratio))
		}
		row(cells...)
	}
	if len(rivals) > 0 {
		fmt.Printf("\nGeometric mean of the last column: %.2f\n", math.Exp(logRatios/float64(len(olds))))
	}
	return nil
}

func (b bench) runRival(r rival, old, next string) (size int64, took time.Duration, err error) {
	file := filepath.Join(b.work, r.name)
	args := strings.Fields(r.command)
	for i := range args {
		args[i] = strings.NewReplacer("OLD", old, "NEW", next, "PATCH", file).Replace(args[i])
	}
	u, _, err := run(args[0], args[1:]...)
	if err != nil {
		return 0, 0, err
	}
	info, err := os.Stat(file)
	if err != nil {
		return 0, 0, err
	}
	return info.Size(), u.wall, nil
}

func (b bench) generated(cases []string) error {
	heading("Kind", "Size", "New bytes", "Patch", "Excess", "Make", "Apply")
	for _, c := range cases {
		fields := strings.Split(c, ":")
		if len(fields) != 3 {
			return fmt.Errorf("%q is not KIND:SIZE:CHANGE", c)
		}
		size, err1 := units.ParseSize(fields[1])
		change, err2 := strconv.ParseFloat(fields[2], 64)
		if err := errors.Join(err1, err2); err != nil {
			return err
		}
		version := artifact.App{Seed: 1, Name: "bench", Kind: fields[0], Size: int64(size)}.Version()
		old, next := filepath.Join(b.work, "1"), filepath.Join(b.work, "2")
		if err := errors.Join(version.Write(old), version.Next(change).Write(next)); err != nil {
			return err
		}
		made, applied, err := b.roundTrip(old, next)
		if err := errors.Join(err, release.Remove(old), release.Remove(next)); err != nil {
			return err
		}
		fresh := int64(math.Round(change * float64(size)))
		row(fields[0], size, fresh, made.PatchBytes, made.PatchBytes-fresh, made, applied)
	}
	return nil
}
