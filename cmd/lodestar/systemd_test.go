package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/cgroup"
)

// unitFile reads the settings of one of the package's systemd units.
func unitFile(name string) map[string]string {
	settings := map[string]string{}
	for line := range strings.Lines(string(must(os.ReadFile(filepath.Join("..", "..", "packaging", "systemd", name))))) {
		if key, value, ok := strings.Cut(strings.TrimSpace(line), "="); ok && !strings.HasPrefix(key, "#") {
			settings[key] = value
		}
	}
	return settings
}

func TestTheUnitsLiftTheLimitsOnFilesAndTasks(t *testing.T) {
	for _, name := range []string{"lodestar-agent.service", "role.service.in"} {
		if unit := unitFile(name); unit["LimitNOFILE"] != "524288" || unit["TasksMax"] != "infinity" {
			t.Errorf("%s allows %q files and %q tasks", name, unit["LimitNOFILE"], unit["TasksMax"])
		}
	}
}

func TestNoUnitStopsWhenAProgramOnTrialRunsOutOfMemory(t *testing.T) {
	for _, name := range []string{"lodestar-agent.service", "role.service.in"} {
		if policy := unitFile(name)["OOMPolicy"]; policy != "continue" {
			t.Errorf("%s has the policy %q", name, policy)
		}
	}
}

// packageScript is one of the Debian package's files, with some paths replaced.
func packageScript(name string, paths ...string) string {
	return strings.NewReplacer(paths...).Replace(string(must(os.ReadFile(filepath.Join("..", "..", "packaging", "debian", name)))))
}

func TestAUnitStaysEnabledUntilThePackageIsPurged(t *testing.T) {
	dir := t.TempDir()
	own, other := filepath.Join(dir, "multi-user.target.wants", "lodestar-relay.service"), filepath.Join(dir, "multi-user.target.wants", "ssh.service")
	write(t, own, "")
	write(t, other, "")
	run := func(name, action string) {
		t.Helper()
		systemctl := `systemctl() { [ "$1" != disable ] || rm ` + own + "; }\n"
		script := packageScript(name, "/var/lib/lodestar", filepath.Join(dir, "absent"), "/etc/systemd/system", dir, "/run/systemd/system", dir)
		launch(t, []string{"/bin/sh"}, nil, "-c", systemctl+script, name, action).exits(0)
	}
	run("prerm", "remove")
	run("postrm", "remove")
	if !exists(own) {
		t.Error("a removal disabled it")
	}
	run("postrm", "purge")
	if exists(own) || !exists(other) {
		t.Errorf("after a purge, it is enabled: %v, and another package's is: %v", exists(own), exists(other))
	}
}

func TestNeedrestartLeavesEveryUnitAlone(t *testing.T) {
	_, pattern, _ := strings.Cut(packageScript("needrestart.conf"), "qr(")
	pattern, _, _ = strings.Cut(pattern, ")} = 0;")
	for _, name := range []string{"ground", "builder", "relay", "controller", "agent", "apps", "backup"} {
		if !regexp.MustCompile(pattern).MatchString("lodestar-" + name + ".service") {
			t.Errorf("it restarts the %s", name)
		}
	}
}

func TestAUnitTakesBackAFileThatRootHasReplaced(t *testing.T) {
	if os.Geteuid() != 0 {
		tooltest.Lacks(t, "root")
	}
	dir := t.TempDir()
	keys, outside := write(t, filepath.Join(dir, "keys"), ""), write(t, filepath.Join(t.TempDir(), "shadow"), "")
	if err := os.Symlink(outside, filepath.Join(dir, "link")); err != nil {
		t.Fatal(err)
	}
	command := strings.NewReplacer("-+", "", "/var/lib/lodestar/@ROLE@", dir, "lodestar:", "nobody:").Replace(unitFile("role.service.in")["ExecStartPre"])
	launch(t, []string{"/bin/sh"}, nil, "-c", command).exits(0)
	for path, isRoots := range map[string]bool{keys: false, outside: true} {
		var stat syscall.Stat_t
		if err := syscall.Stat(path, &stat); err != nil || (stat.Uid == 0) != isRoots {
			t.Errorf("%s belongs to %d: %v", path, stat.Uid, err)
		}
	}
}

func TestPurgingThePackageDeletesItsFolderOnlyIfThatIsEmpty(t *testing.T) {
	home := filepath.Join(t.TempDir(), "lodestar")
	script := packageScript("postrm", "/var/lib/lodestar", home, "/etc/systemd/system", t.TempDir())
	purge := func() {
		t.Helper()
		launch(t, []string{"/bin/sh"}, nil, "-c", script, "postrm", "purge").exits(0)
	}
	keys := filepath.Join(home, "keys")
	write(t, keys, "secret")
	if purge(); !exists(keys) {
		t.Fatal("it deleted a node's keys")
	}
	if err := os.Remove(keys); err != nil {
		t.Fatal(err)
	}
	if purge(); exists(home) {
		t.Error("it left an empty folder")
	}
	purge()
}

func TestTheAgentIsGivenTheSubtreeOfTheAppsUnit(t *testing.T) {
	agent, apps := unitFile("lodestar-agent.service"), unitFile("lodestar-apps.service")
	if agent["Environment"] != cgroup.Variable+"=/system.slice/lodestar-apps.service" || apps["Delegate"] != "yes" || apps["OOMPolicy"] != "continue" {
		t.Errorf("the units are %v and %v", agent, apps)
	}
}

// It plays a shutdown as systemd would: the agent's unit stops, and then the apps' unit.
func TestAShutdownGivesAppsTheirStopSignal(t *testing.T) {
	t.Parallel()
	agent, apps := unitFile("lodestar-agent.service"), unitFile("lodestar-apps.service")
	if agent["KillMode"] != "process" || agent["Requires"] != "lodestar-apps.service" || apps["Before"] != "lodestar-agent.service" {
		t.Fatalf("the apps' unit does not outlast the agent's: %v and %v", agent, apps)
	}
	const machine = "cluster/mars/machine/0"
	in, _, _ := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	app := writeApp(t, 1)
	write(t, filepath.Join(filepath.Dir(app), "files", "run.sh"), `cd "$LODESTAR_DATA"; trap 'echo >stopped; exit' TERM; echo $$ >pid.1; sleep 600 & wait`)
	in.operate("deploy", "-f", app, "--cluster", "mars")
	in.awaitInstances(1, 1)
	pid, stopped := instancesOf(in.computers, 1)[0], filepath.Join(in.node(machine).Data, "apps", "data", "hello", "stopped")

	if in.running[machine].interrupt().exits(0); !alive(pid) || exists(stopped) {
		t.Fatal("the app ended with its agent")
	}
	command := strings.Fields(strings.Replace(apps["ExecStop"], "/var/lib/lodestar/agent/node.yaml", in.node(machine).Path(), 1))
	if in.operate(command[1:]...); !exists(stopped) {
		t.Error("the command returned before the app had acted on its signal")
	}
}
