package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func carriedApp(t *testing.T, version int) string {
	dir := t.TempDir()
	write(t, filepath.Join(dir, "files", "version"), fmt.Sprint(version))
	return write(t, filepath.Join(dir, "app.yaml"), "metadata: {name: hello}\nspec: {artifact: files, command: [sleep, '600'], rollout: {minHealthy: 200ms, deadline: 100h}}\n")
}

func stationWithNoLink(t *testing.T) *station {
	home := t.TempDir()
	// The nodes can reach each other, and would find that out if the link were not metered.
	write(t, filepath.Join(home, "contacts.ionrc"), "#metered 1 2\n#metered 2 1\na contact +8000000 +8000600 1 2 100000\na contact +8000000 +8000600 2 1 100000\na range +8000000 +8000600 1 2 1\n")
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf("ground: {node: 1, addresses: %s}\nclusters: [{name: moon, node: 2, machines: 1, quota: 1MB, addresses: %s}]\n", addresses(), addresses()))
	return install(t, home, 100)
}

func TestMediaGoBothWaysWithNoLink(t *testing.T) {
	t.Parallel()
	s, home := stationWithNoLink(t), t.TempDir()
	controller := func(index int) string { return " --config " + s.config(fmt.Sprint("cluster/moon/controller/", index)) }
	out := func(generation int) string { return filepath.Join(home, fmt.Sprint("out", generation)) }
	back := filepath.Join(home, "back")
	reported := func(generation int) {
		eventually(t, "the carried report", func() bool {
			// A controller that is still starting answers nothing.
			export := start(t, nil, strings.Fields("export ground "+back+controller(0))...)
			if <-export.Done; export.Status.ExitStatus() != 0 {
				return false
			}
			s.run("import "+back, 0)
			wait := start(t, s.env, "wait", "hello", "--generation", fmt.Sprint(generation), "--timeout", time.Second.String())
			<-wait.Done
			return wait.Status.ExitStatus() == 0
		})
	}
	for generation := 1; generation <= 2; generation++ {
		s.run("deploy --cluster moon -f "+carriedApp(t, generation), 0)
		s.run("export moon "+out(generation), 0, "releases: 1")
		s.run("import "+out(generation)+controller(generation), 0)
		if generation == 1 {
			s.startMoon()
		}
		reported(generation)
	}

	s.run("import "+out(1)+controller(0), 0)
	s.run("export moon "+out(3), 0, "releases: 0")
	s.run("import "+out(1), 2, "another site")
	s.run("import "+back+controller(0), 2, "another site")
	s.run("export venus "+out(4), 2, "venus")
	if err := os.Truncate(out(2), 100); err != nil {
		t.Fatal(err)
	}
	s.run("import "+out(2)+controller(0), 2, "truncated")
	reported(2)
}

func TestTheLinksMakeUpForMediaThatNeverArrive(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster moon -f "+carriedApp(t, 1), 0)
	s.run("export moon --journey 1s "+filepath.Join(t.TempDir(), "lost"), 0)
	s.startMoon()
	s.run("wait hello --generation 1 --timeout 3m", 0)
}

func TestAResumptionIsCarriedOnMedia(t *testing.T) {
	t.Parallel()
	s := stationWithNoLink(t)
	controller := " --config " + s.config("cluster/moon/controller/0")
	carry := func() {
		file := filepath.Join(t.TempDir(), "media")
		s.run("export moon "+file, 0)
		s.run("import "+file+controller, 0)
	}
	crewSees := func(words string) {
		eventually(t, "the crew to see "+words, func() bool {
			status := start(t, nil, strings.Fields("site status"+controller)...)
			<-status.Done
			return strings.Contains(status.printed(), words)
		})
	}
	s.run("deploy --cluster moon -f "+carriedApp(t, 1), 0)
	s.run("rollout pause hello", 0)
	carry()
	s.startMoon()
	crewSees("paused")
	s.run("rollout resume hello", 0)
	carry()
	crewSees("running")
}

func TestTheLinksTakeUpAnExportThatIsCalledOff(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster moon -f "+carriedApp(t, 1), 0)
	s.run("export moon --journey 9999h "+filepath.Join(t.TempDir(), "lost"), 0)
	s.run("status hello", 0, "on carried media")
	s.run("export moon --journey 0 "+filepath.Join(t.TempDir(), "spare"), 0)
	s.startMoon()
	s.run("wait hello --generation 1 --timeout 3m", 0)
}
