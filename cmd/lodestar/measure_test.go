package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/content/release"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/platform/tooltest"
)

// measuring skips a test that takes a figure for the docs, unless it was asked for.
func measuring(t *testing.T) {
	t.Helper()
	// It gives the figures in journal/measurements.md. Off because each takes minutes and needs a quiet machine;
	// set it to take one again.
	if os.Getenv("LODESTAR_MEASURE") == "" {
		t.Skip("a measurement of some minutes; set LODESTAR_MEASURE=1")
	}
}

// build makes the program as it is packaged. The test binary has more linked in.
func build(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lodestar")
	launch(t, []string{tooltest.Path(t, "go")}, []string{"CGO_ENABLED=0"}, "build", "-trimpath", "-ldflags=-s -w", "-o", path, ".").exits(0)
	return path
}

// pin shares this process's cores equally among some copies of a program, at
// most eight each, and returns the command line for each.
func pin(t *testing.T, program string, copies int) [][]string { return pinEach(t, program, copies, 8) }

func pinEach(t *testing.T, program string, copies, most int) (programs [][]string) {
	t.Helper()
	var allowed unix.CPUSet
	must(0, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	each := min(most, len(cores)/copies)
	if each == 0 {
		t.Skipf("it needs %d cores", copies)
	}
	t.Logf("%d cores for each of %d", each, copies)
	for i := range copies {
		programs = append(programs, []string{tooltest.Path(t, "taskset"), "-c", strings.Join(cores[i*each:][:each], ","), program})
	}
	return programs
}

// percentile takes the nearest rank of a sorted list.
func percentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)*percent+99)/100-1]
}

// processorTime is what a process has used so far, in all its threads.
func processorTime(pid int) time.Duration {
	const scheduledTime = 2 // the kind of clock, as clock_getcpuclockid(3) encodes it
	var used unix.Timespec
	must(0, unix.ClockGettime(int32(^pid<<3|scheduledTime), &used))
	return time.Duration(used.Nano())
}

// memory is in MB. Proportional divides each page among the processes that map
// it, and anonymous leaves out the pages of files.
type memory struct{ resident, proportional, anonymous float64 }

// megabytesIn reads the sizes in a file of /proc.
func megabytesIn(text []byte) map[string]float64 {
	megabytes := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[2] == "kB" {
			megabytes[fields[0]] = must(strconv.ParseFloat(fields[1], 64)) * 1024 / 1e6
		}
	}
	return megabytes
}

func memoryOf(pid int) memory {
	megabytes := megabytesIn(must(os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))))
	return memory{megabytes["Rss:"], megabytes["Pss:"], megabytes["Anonymous:"]}
}

func (m memory) String() string {
	return fmt.Sprintf("%.1f MB resident, %.1f proportional, %.1f anonymous", m.resident, m.proportional, m.anonymous)
}

// rewrite replaces a directory's files with a version's.
func rewrite(dir string, version artifact.Version) {
	must(0, release.Remove(dir))
	must(0, version.Write(dir))
}
