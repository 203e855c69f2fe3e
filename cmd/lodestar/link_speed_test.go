package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/api"
)

// measuredProgram is this checkout's build, or the one that LODESTAR_MEASURE names by its path.
func measuredProgram(t *testing.T) string {
	if measuring(t); filepath.IsAbs(os.Getenv("LODESTAR_MEASURE")) {
		return os.Getenv("LODESTAR_MEASURE")
	}
	return build(t)
}

// wrapped makes one program of a command line.
func wrapped(t *testing.T, line ...string) string {
	path := write(t, filepath.Join(t.TempDir(), "lodestar"), "#!/bin/sh\nexec '"+strings.Join(line, "' '")+"' \"$@\"\n")
	must(0, os.Chmod(path, 0o755))
	return path
}

// heavyApp is noisyApp, for more than fits in memory.
func heavyApp(t *testing.T, name string, size int64) string {
	app := noisyApp(t, name, 1)
	file := must(os.Create(filepath.Join(filepath.Dir(app), "files", "data")))
	defer file.Close()
	must(io.CopyN(file, rand.NewChaCha8([32]byte{name[0]}), size))
	must(0, file.Sync())
	return app
}

// stored is the size of a node's pieces.
func (in *installation) stored(target string) func() int64 {
	dir := filepath.Join(in.node(target).Data, "blobs")
	return func() (bytes int64) {
		_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
			if err == nil { // files come and go
				bytes += info.Size()
			}
			return nil
		})
		return bytes
	}
}

func (in *installation) processorTime(targets ...string) (sum time.Duration) {
	for _, target := range targets {
		sum += processorTime(in.running[target].PID)
	}
	return sum
}

// A release of noise goes from the ground through one relay to another, over loopback. The links open once
// its patch is made, and the cluster's never does, so the three processes do nothing but carry it.
func TestGigabitsThroughARelay(t *testing.T) {
	const size, later = 1_000_000_000, 7200
	program := measuredProgram(t)
	in, fleet, plan := newInstallationOf(t, program)
	in.out, in.clock.Speed = t.TempDir(), 1
	trunks := func(opens int) string {
		from := func(start int, pairs ...[2]int) string {
			return strings.NewReplacer("contact +0", fmt.Sprint("contact +", start), " 1000000\n", " 1000000000\n").Replace(alwaysOn(pairs...))
		}
		return write(t, plan, from(opens, [2]int{1, 2})+from(0, [2]int{2, 4})+from(2*later, [2]int{3, 4}))
	}
	trunks(later)
	in.init(strings.ReplaceAll(strings.Replace(fleet, "clusters:", relayLine("lander", 4)+"clusters:", 1), "1GB", "10GB"))
	roles := [][]string{three("ground"), {"relay/orbiter"}, {"relay/lander"}}
	for i, role := range slices.Backward(roles) {
		if runtime.NumCPU() >= 4*len(roles) { // or else they share what there is
			in.program = wrapped(t, pinEach(t, program, len(roles), 4)[i]...)
		}
		if in.install(role...); i == 1 {
			in.running[role[0]].Signal(syscall.SIGSTOP) // or the ground would find the link open early
		}
	}
	in.program = program
	in.operate("deploy", "--cluster", "mars", "-f", heavyApp(t, "maps", size))
	eventually(t, "the patch", func() bool {
		return !slices.ContainsFunc(ask[[]api.Journey](in, "explain", "maps"), func(j api.Journey) bool { return j.Forecast.Estimated })
	})
	t.Log("The trunk opens once the ground is idle.")
	eventually(t, "an idle ground", func() bool {
		before := in.processorTime(roles[0]...)
		time.Sleep(2 * time.Second)
		return in.processorTime(roles[0]...)-before < 100*time.Millisecond
	})

	var used []time.Duration
	for _, role := range roles {
		used = append(used, in.processorTime(role...))
	}
	passes := func(stored func() int64, bytes int64) time.Time {
		for limit := time.Now().Add(time.Minute); stored() < bytes; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatalf("only %d of %d bytes have arrived", stored(), bytes)
			}
		}
		return time.Now()
	}
	first, second := in.stored("relay/orbiter"), in.stored("relay/lander")
	in.running["relay/orbiter"].Signal(syscall.SIGCONT)
	opening := launch(t, []string{program}, environment(in.out), "contacts", "apply", trunks(0))
	began := passes(first, size/1000)
	took := passes(second, size).Sub(began)
	for i, name := range []string{"sending", "forwarding", "receiving"} {
		t.Logf("%s: %.2f ns a byte", name, float64(in.processorTime(roles[i]...)-used[i])/size)
	}
	opening.exits(0)
	t.Logf("%.2f Gbit/s; the relay sent %.3f times the release, and has %v", 8*size/float64(took),
		(&station{dir: in.computers}).metric("lodestar_link_sent_bytes_total", roles[1]...)/size, memoryOf(in.running["relay/orbiter"].PID))
}
