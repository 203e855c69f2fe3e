package main

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/spread"
	"lodestar/internal/platform/procs"
)

// faults has every kind of fault, on every kind of node.
const faults = "testdata/faults"

// checkWitnessed fails unless a record has the whole of that scenario.
func checkWitnessed(t *testing.T, dir string) {
	t.Helper()
	path, counts := filepath.Join(dir, record.FileName), map[record.Kind]int{}
	for _, event := range must(record.Parse(path, must(os.ReadFile(path)))) {
		counts[event.Kind]++
	}
	if counts[record.Saved] != 5 || counts[record.Link] != 4 || counts[record.Relay] != 1 || counts[record.Start] < 6 || counts[record.Hook] < 2 {
		t.Errorf("the record has %v", counts)
	}
}

func TestLabRunKeepsThePromisesUnderEveryFault(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	usersOwn := []string{"LODESTAR_TOKEN=another fleet's", "LODESTAR_CACERT=" + filepath.Join(out, "absent.pem")}
	start(t, usersOwn, "lab", "run", faults, "--speed", "100", "--out", out).exits(0)
	checkWitnessed(t, out)
	if exists(filepath.Join(out, "nodes")) {
		t.Error("the nodes' data is left after a clean run")
	}
}

// The checker weighs the relay's disk. Its cluster's window opens once it is as full as it may be.
func TestASmallRelayCountsItsOwnStoreAgainstItsStorage(t *testing.T) {
	t.Parallel()
	played := t.TempDir()
	must(0, scenario.Files{
		scenario.FleetFile: []byte("{ground: {node: 1}, relays: [{name: r, node: 2, storage: 4MB}], clusters: [{name: c, node: 3, machines: 1, quota: 1GB}]}"),
		scenario.ContactsFile: []byte("a contact +0 +36000 1 2 32000\na contact +0 +36000 2 1 32000\na range +0 +36000 1 2 3\n" +
			"a contact +600 +36000 2 3 32000\na contact +600 +36000 3 2 32000\na range +0 +36000 2 3 3\n"),
		scenario.WeatherFile: []byte("links: []"),
		scenario.HeaderFile:  []byte("{name: small, duration: 1m, drain: 9h, small: {c: 1}, apps: [{name: a, size: 3200000, kind: model, replicas: 1}]}"),
		scenario.OpsFile:     []byte(`{"at": "1s", "operator": "o", "op": "deploy", "app": "a", "version": 1, "change": 1, "clusters": ["c"], "priority": "urgent"}`),
		scenario.FaultsFile:  nil,
	}.Write(played))
	start(t, nil, "lab", "run", played, "--speed", "100", "--out", t.TempDir()).exits(0)
}

func TestHostsShareARunThoughAllAreLateForItsStart(t *testing.T) {
	t.Parallel()
	hosts, begin := []string{loopback(), loopback(), loopback()}, time.Now().Add(-time.Minute)
	out := t.TempDir()
	merge := []string{"lab", "merge", faults, "--out", out}
	secret := rand.Text()
	var runs []command
	for i := range hosts {
		dir := t.TempDir()
		merge = append(merge, filepath.Join(dir, record.FileName))
		runs = append(runs, start(t, []string{"LODESTAR_LAB_SECRET=" + secret}, "lab", "run", faults, "--speed", "100", "--out", dir,
			"--hosts", strings.Join(hosts, ","), "--host", strconv.Itoa(i), "--start", begin.Format(time.RFC3339)))
	}
	for _, run := range runs {
		run.exits(0)
	}
	start(t, nil, merge...).exits(0)
	checkWitnessed(t, out)
}

func TestAHostThatLosesPowerRejoinsWithItsRecord(t *testing.T) {
	t.Parallel()
	hosts, dirs, secret := []string{loopback(), loopback()}, []string{t.TempDir(), t.TempDir()}, rand.Text()
	played := t.TempDir()
	must(0, os.CopyFS(played, os.DirFS(faults)))
	must(0, os.WriteFile(filepath.Join(played, "faults.jsonl"), nil, 0o644))
	host := func(i int) command {
		return start(t, []string{"LODESTAR_LAB_SECRET=" + secret}, "lab", "run", played, "--speed", "100", "--out", dirs[i],
			"--hosts", strings.Join(hosts, ","), "--host", strconv.Itoa(i), "--cut", hosts[1])
	}
	first, second := host(0), host(1)
	eventually(t, "time zero", func() bool {
		notebook, _ := os.ReadFile(filepath.Join(dirs[1], "notebook"))
		return regexp.MustCompile(`"seconds":[1-9]`).Match(notebook)
	})
	second.KillTree()
	<-second.Done
	host(1).exits(0)
	first.exits(0)
	start(t, nil, "lab", "merge", played, "--out", t.TempDir(), filepath.Join(dirs[0], record.FileName), filepath.Join(dirs[1], record.FileName)).exits(0)
	// It had a replica, two controllers and a machine.
	if cuts := string(must(os.ReadFile(filepath.Join(dirs[1], "cuts.jsonl")))); strings.Count(cuts, `"power-off"`) != 4 {
		t.Errorf("the checker was told of:\n%s", cuts)
	}
}

func TestLabUpStopsEverythingWhenInterrupted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	lab := start(t, nil, "lab", "up", faults, "--speed", "100", "--dir", dir)
	eventually(t, "the env file", func() bool { return exists(filepath.Join(dir, "env")) || lab.Gone() })
	start(t, nil, "lab", "up", faults, "--dir", dir).exits(2)
	start(t, environment(dir), "deploy", "-f", writeApp(t, 1), "--cluster", "mars").exits(0)
	start(t, environment(dir), "wait", "hello", "--generation", "1").exits(0)

	var nodes []struct{ PID int }
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "nodes.json"))), &nodes); err != nil {
		t.Fatal(err)
	}
	eventually(t, "three instances", func() bool { return len(instancesOf(dir, 1)) == 3 })
	pids := instancesOf(dir, 1)
	for _, node := range nodes {
		pids = append(pids, node.PID)
	}
	if len(pids) != 3+10 || slices.ContainsFunc(pids, func(pid int) bool { return !alive(pid) }) {
		t.Fatalf("not all of %v are running", pids)
	}
	started := map[int]int64{}
	for _, pid := range pids {
		p, _ := procs.Find(pid)
		started[pid] = p.Start
	}
	lab.interrupt().exits(0)
	if left := procs.List().Where(func(p procs.Process) bool { return slices.Contains(pids, p.PID) && p.Start == started[p.PID] }); len(left) > 0 {
		t.Errorf("%+v are left", left)
	}
}

func TestLabSpreadHoldsMachinesToTheirRate(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	printed := start(t, nil, "lab", "spread", "--machines", "4", "--size", "2MB", "--rate", "2MB", "--out", out, "-o", "json").exits(0)
	var result spread.Result
	if err := json.Unmarshal([]byte(printed[strings.Index(printed, "{"):]), &result); err != nil {
		t.Fatal(err, printed)
	}
	// Three controllers cannot send four copies in the time of one.
	if result.One < 0.9 || result.First < 0.9 || result.Last < 1.3 || exists(filepath.Join(out, "nodes")) {
		t.Errorf("got %+v, or the nodes' data is left", result)
	}
}

func TestLabUpSharesAFleetAmongHosts(t *testing.T) {
	t.Parallel()
	hosts, dirs, secret := []string{loopback(), loopback()}, []string{t.TempDir(), t.TempDir()}, rand.Text()
	var labs []command
	for i, dir := range dirs {
		labs = append(labs, start(t, []string{"LODESTAR_LAB_SECRET=" + secret}, "lab", "up", faults, "--speed", "100", "--dir", dir,
			"--hosts", strings.Join(hosts, ","), "--host", strconv.Itoa(i)))
	}
	for i, dir := range dirs {
		eventually(t, "the env file", func() bool { return exists(filepath.Join(dir, "env")) || labs[i].Gone() })
	}
	start(t, environment(dirs[1]), "deploy", "-f", writeApp(t, 1), "--cluster", "mars").exits(0)
	start(t, environment(dirs[0]), "wait", "hello", "--generation", "1").exits(0)
	first, second := len(instancesOf(dirs[0], 1)), len(instancesOf(dirs[1], 1))
	if first == 0 || second == 0 || first+second != 3 {
		t.Errorf("the hosts run %d and %d of three instances", first, second)
	}
	for _, lab := range labs {
		lab.interrupt().exits(0)
	}
}
