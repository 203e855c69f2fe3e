package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestTwoAppsNeverHoldOneGPU(t *testing.T) {
	t.Parallel()
	tooltest.Path(t, "flock")
	s, dir := newStation(t), t.TempDir()
	for index := range 3 {
		start(t, nil, "controller", "--config", s.config(fmt.Sprint("cluster/moon/controller/", index)))
	}
	s.letAppsIn()
	config := s.config("cluster/moon/machine/0")
	write(t, config, string(must(os.ReadFile(config)))+"resources: {memory: 4GiB, gpu: [0, 1]}\n")
	agent := start(t, nil, "agent", "--config", config)
	for _, gpu := range []string{"gpu0", "gpu1"} {
		must(0, os.Chmod(write(t, filepath.Join(s.dir, gpu), ""), 0o666))
	}
	// Each start notes whether another process has its GPU's file locked. It is slow to let go.
	app := func(name, resources string) string {
		write(t, filepath.Join(dir, name, "run.sh"), fmt.Sprintf(
			"exec 9>>%s/gpu$CUDA_VISIBLE_DEVICES; flock -n 9 || echo shared >&9; echo %s >&9; trap 'sleep 2; exit' TERM; while :; do sleep 1; done", s.dir, name))
		return write(t, filepath.Join(dir, name+".yaml"), fmt.Sprintf("metadata: {name: %s}\nspec:\n  artifact: %[1]s\n  command: [sh, run.sh]\n  resources: %s\n"+
			"  env: {CUDA_VISIBLE_DEVICES: $(LODESTAR_DEVICE_GPU)}\n  targets: {clusters: [moon]}\n  %s\n", name, resources, neverLate))
	}
	s.run("deploy -f "+app("left", "{gpu: 1}"), 0)
	s.run("wait left", 0)
	s.run("get left", 0, "gpu: 1")
	agent.kill()
	start(t, nil, "agent", "--config", config)
	s.run("deploy -f "+app("right", "{gpu: 1, memory: 3GiB}"), 0)
	s.run("wait right", 0)

	s.run("deploy --dry-run -f "+app("third", "{gpu: 3}"), 0, "fits no machine, as of", "none offers 3 gpu")
	s.run("deploy --dry-run -f "+app("third", "{counted: {sdr: 1}}"), 0, "none offers 1 sdr")
	s.run("deploy --dry-run -f "+app("third", "{memory: 2GiB}"), 0, "only 0 of its 1 replicas can run")
	s.run("deploy -f "+app("third", "{gpu: 1, memory: 1GiB}"), 0, "other apps leave 0 gpu")
	s.shows("status third -o wide", "machine 0 has 0 gpu unreserved")
	for name, resources := range map[string]string{"left": "{gpu: 1}", "fourth": "{memory: 1GiB}"} {
		if said := s.run("deploy --dry-run -f "+app(name, resources), 0); strings.Contains(said, "replicas can run") {
			t.Errorf("what an app only waits for is counted against %s:\n%s", name, said)
		}
	}
	s.run("remove left --cluster moon", 0)
	s.run("wait third", 0)
	if got := fmt.Sprintf("%s%s", must(os.ReadFile(filepath.Join(s.dir, "gpu0"))), must(os.ReadFile(filepath.Join(s.dir, "gpu1")))); got != "left\nthird\nright\n" {
		t.Errorf("the GPUs were held by:\n%s", got)
	}

	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", write(t, filepath.Join(dir, "got.yaml"), strings.Replace(s.run("get third", 0), "gpu: 1", "gpu: 3", 1)))
	b.sees("none offers 3 gpu")
}
