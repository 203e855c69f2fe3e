package main

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/platform/tooltest"
)

func (s *station) node(target string) config.Node {
	return must(config.Read(filepath.Join(s.dir, target, config.FileName)))
}

// metric sums a family over some nodes.
func (s *station) metric(family string, targets ...string) (sum float64) {
	for _, target := range targets {
		for line := range strings.Lines(fetch("http://" + s.node(target).Listen.Plus(config.MetricsPort).String() + "/metrics")) {
			if name, value, _ := strings.Cut(strings.TrimSpace(line), " "); name == family || strings.HasPrefix(name, family+"{") {
				sum += must(strconv.ParseFloat(value, 64))
			}
		}
	}
	return sum
}

// smallDisk moves a directory to a file system of its own, and returns a way to fill that.
func smallDisk(t *testing.T, dir string) (fill func()) {
	must(0, os.MkdirAll(dir, 0o700))
	before := must(os.OpenRoot(dir))
	defer before.Close()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=128m,mode=755"); err != nil {
		tooltest.Lacks(t, "the right to mount a file system")
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	must(0, os.CopyFS(dir, before.FS()))
	return func() {
		filler := must(os.CreateTemp(dir, "filler"))
		defer filler.Close()
		for block := make([]byte, 1<<20); ; {
			if _, err := filler.Write(block); errors.Is(err, syscall.ENOSPC) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestARollbackAfterCollectionOnFullDisksSendsNoArtifact(t *testing.T) {
	t.Parallel()
	s, controllers := newStation(t), three("cluster/moon/controller")
	var fills []func()
	for _, target := range append(slices.Clone(controllers), "cluster/moon/machine/0") {
		fills = append(fills, smallDisk(t, s.node(target).Data))
	}
	fillAll := func() {
		for _, fill := range fills {
			fill()
		}
	}
	s.startMoon()
	const size = 60_000
	deploy := func(app string) (sum string) {
		content, dir := make([]byte, size), t.TempDir()
		rand.Read(content)
		write(t, filepath.Join(dir, "files", "content"), string(content))
		spec := "artifact: files, command: [sh, -c, 'ln -sfn $(sha256sum <content | cut -c-64) $LODESTAR_DATA/sum; exec sleep 600'], " + neverLate
		s.run("deploy --cluster moon -f "+write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: "+app+"}\nspec: {"+spec+"}\n"), 0)
		s.run("wait "+app, 0, "running")
		return fmt.Sprintf("%x", sha256.Sum256(content))
	}
	collected := func(left int) {
		t.Helper()
		eventually(t, fmt.Sprint(left, " releases on each controller"), func() bool {
			return !slices.ContainsFunc(controllers, func(c string) bool { return s.metric("lodestar_releases", c) != float64(left) })
		})
	}
	deploy("litter")
	deploy("hello")
	target := deploy("hello")
	deploy("hello")
	collected(3)

	fillAll()
	s.run("remove litter --cluster moon", 0)
	s.run("wait litter", 0, "removed")
	collected(2)
	fillAll()

	sent := func() float64 { return s.metric("lodestar_link_sent_bytes_total", three("ground")...) }
	before := sent()
	s.run("rollback hello --cluster moon", 0)
	s.run("wait hello", 0, "running")
	eventually(t, "the earlier release's content", func() bool {
		running, _ := os.Readlink(filepath.Join(s.node("cluster/moon/machine/0").Data, "apps/data/hello/sum"))
		return running == target
	})
	if rollback := sent() - before; before < 4*size || rollback > size/4 {
		t.Errorf("the four deploys took %v bytes, and the rollback %v", before, rollback)
	}
}
