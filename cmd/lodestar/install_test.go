package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/lab/family"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
)

// installation follows docs/install.md: no lab, and a directory for each computer.
type installation struct {
	t                   *testing.T
	dir, out, computers string
	running             map[string]command
	// clock is fast, since a cluster reports at most once in 45 seconds.
	clock config.Clock
	// program is the build that commands and nodes are started from.
	program string
}

// newInstallation has run init for a ground, the relay orbiter and the cluster
// mars. It also returns the fleet file's text, and the contact plan's path.
func newInstallation(t *testing.T) (in *installation, fleet, plan string) {
	return newInstallationOf(t, must(os.Executable()))
}

func newInstallationOf(t *testing.T, program string) (in *installation, fleet, plan string) {
	now := time.Now().Round(0)
	in = &installation{
		t: t, dir: t.TempDir(), out: t.TempDir(), computers: t.TempDir(), running: map[string]command{},
		clock: config.Clock{Epoch: now, Start: now, Speed: 30}, program: program,
	}
	fleet = fmt.Sprintf("ground: {node: 1, keyVersion: 0, addresses: %s}\nrelays:\n%sclusters:\n%s", loopbacks(3), relayLine("orbiter", 2), clusterLine("mars", 3))
	plan = write(t, filepath.Join(in.dir, "contacts.ionrc"), alwaysOn([2]int{1, 2}, [2]int{2, 3}))
	in.init(fleet)
	return in, fleet, plan
}

func relayLine(name string, node int) string {
	return fmt.Sprintf("- {name: %s, node: %d, storage: 1GB, addresses: %s}\n", name, node, loopbacks(1))
}

func clusterLine(name string, node int) string {
	return fmt.Sprintf("- {name: %s, node: %d, machines: 1, quota: 1GB, addresses: %s, machineAddresses: %s}\n", name, node, loopbacks(3), loopbacks(1))
}

func clusterNodes(name string) []string {
	return append(three("cluster/"+name+"/controller"), "cluster/"+name+"/machine/0")
}

func (in *installation) init(fleet string) {
	in.t.Helper()
	launch(in.t, []string{in.program}, nil, "init", "-f", write(in.t, filepath.Join(in.dir, "fleet.yaml"), fleet), "--out", in.out).exits(0)
}

func (in *installation) operate(args ...string) string {
	in.t.Helper()
	return launch(in.t, []string{in.program}, environment(in.out), args...).exits(0)
}

func (in *installation) node(target string) config.Node {
	return must(config.Read(filepath.Join(in.computers, target, config.FileName)))
}

// place puts what init last wrote on some computers, keeping any data there,
// and starts their nodes again.
func (in *installation) place(targets ...string) {
	in.t.Helper()
	for _, target := range targets {
		if old, ok := in.running[target]; ok && !old.Gone() {
			old.interrupt().exits(0)
		}
		from, to := filepath.Join(in.out, target), filepath.Join(in.computers, target)
		must(0, os.MkdirAll(to, 0o755))
		for _, entry := range must(os.ReadDir(from)) {
			if !entry.IsDir() || !exists(filepath.Join(to, entry.Name())) {
				must(0, os.Rename(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())))
			}
		}
		node := in.node(target)
		node.Clock = in.clock
		must(0, node.Write())
		in.start(target)
	}
}

// install is place, and waits until the nodes are ready.
func (in *installation) install(targets ...string) {
	in.t.Helper()
	in.place(targets...)
	for _, target := range targets {
		eventually(in.t, target+" to be ready", func() bool { return stage.Health(in.node(target)).Ready })
	}
}

func (in *installation) start(target string) {
	node := in.node(target)
	in.running[target] = launch(in.t, []string{in.program}, nil, string(node.Role), "--config", node.Path())
}

// ask runs a command that prints JSON.
func ask[T any](in *installation, args ...string) (answer T) {
	in.t.Helper()
	must(0, json.Unmarshal([]byte(in.operate(append(args, "-o", "json")...)), &answer))
	return answer
}

func (in *installation) deploy(version int, clusters string, instances int) {
	in.t.Helper()
	in.operate("deploy", "-f", writeApp(in.t, version), "--cluster", clusters)
	in.operate("wait", "hello", "--generation", strconv.Itoa(version), "--cluster", clusters)
	in.awaitInstances(version, instances)
}

func (in *installation) awaitInstances(version, instances int) {
	in.t.Helper()
	eventually(in.t, "every instance", func() bool { return len(instancesOf(in.computers, version)) == instances })
	in.t.Cleanup(func() { family.Signal(syscall.SIGKILL, livingInstancesOf(in.computers, version)...) })
}

func three(prefix string) []string { return []string{prefix + "/0", prefix + "/1", prefix + "/2"} }

func loopbacks(count int) string {
	hosts := make([]string, count)
	for i := range hosts {
		hosts[i] = loopback()
	}
	return "[" + strings.Join(hosts, ", ") + "]"
}

func alwaysOn(pairs ...[2]int) (plan string) {
	for _, pair := range pairs {
		plan += fmt.Sprintf("a contact +0 +86400 %[1]d %[2]d 1000000\na contact +0 +86400 %[2]d %[1]d 1000000\na range +0 +86400 %[1]d %[2]d 0\n", pair[0], pair[1])
	}
	return plan
}

func TestAFleetIsInstalledAndChangedWhileItRuns(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	in.deploy(1, "mars", 1)

	t.Log("A controller's computer is replaced, and the agent restarts under its app.")
	in.running["cluster/mars/controller/1"].interrupt().exits(0)
	must(0, os.RemoveAll(in.node("cluster/mars/controller/1").Dir))
	in.init(fleet)
	in.install("cluster/mars/controller/1", "cluster/mars/machine/0")
	if !alive(instancesOf(in.computers, 1)[0]) {
		t.Error("the app did not outlive its agent")
	}

	t.Log("A cluster is added, and the ground's key is replaced.")
	write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4}))
	in.init(strings.Replace(fleet, "keyVersion: 0", "keyVersion: 1", 1) + clusterLine("phobos", 4))
	for _, replica := range three("ground") {
		in.install(replica)
	}
	in.operate("fleet", "apply", in.out)
	in.operate("contacts", "apply", plan)
	in.install(clusterNodes("phobos")...)
	in.deploy(2, "mars,phobos", 2)

	response, err := http.Get("http://" + in.node("relay/orbiter").Listen.Plus(config.MetricsPort).String() + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if metrics := string(must(io.ReadAll(response.Body))); !strings.Contains(metrics, `lodestar_link_open{peer="phobos"} 1`) {
		t.Errorf("the relay's metrics lack its new link:\n%s", metrics)
	}
}
