package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/lab/family"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/procs"
)

// patience bounds every wait. Only a failure, or a very busy machine, nears it.
const patience = 4 * time.Minute

var processes *family.Family

// TestMain lets the test binary stand in for lodestar, so that nodes run under
// the race detector too.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	// Each test starts up to a dozen nodes, which give a silent peer only seconds. A -parallel flag overrides this.
	must(0, flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 16))))
	processes = must(family.Found())
	defer processes.End()
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// command is one run of lodestar.
type command struct {
	*family.Child
	t      *testing.T
	args   []string
	output string
}

func start(t *testing.T, env []string, args ...string) command {
	t.Helper()
	return launch(t, []string{must(os.Executable())}, env, args...)
}

// launch is start with another program, or one behind a wrapper.
func launch(t *testing.T, program, env []string, args ...string) command {
	t.Helper()
	output := must(os.Create(filepath.Join(t.TempDir(), "output")))
	defer output.Close()
	env = (&exec.Cmd{Env: append(append(os.Environ(), "GORACE=halt_on_error=1 atexit_sleep_ms=0"), env...)}).Environ()
	child := must(processes.Start(family.Command{Argv: slices.Concat(program, args), Env: env, Output: output}))
	c := command{Child: child, t: t, args: args, output: output.Name()}
	t.Cleanup(func() {
		if !c.Gone() {
			c.KillTree()
			<-c.Done
		}
		if t.Failed() {
			t.Logf("lodestar %s:\n%s", strings.Join(args, " "), c.printed())
			c.showNodeLogs()
		}
	})
	return c
}

// showNodeLogs prints the end of each log of a lab's nodes, which go with the test's directories.
func (c command) showNodeLogs() {
	const most = 32 << 10
	at := slices.IndexFunc(c.args, func(arg string) bool { return arg == "--dir" || arg == "--out" })
	if at < 0 || at == len(c.args)-1 {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(c.args[at+1], "logs", "*.log")) // no lab's directory is a bad pattern
	for _, path := range paths {
		text := must(os.ReadFile(path))
		c.t.Logf("%s:\n%s", filepath.Base(path), text[max(0, len(text)-most):])
	}
}

// awaitListening waits until a node has opened its metrics port, which is its last, or has stopped.
func (c command) awaitListening(node config.Node) {
	c.t.Helper()
	eventually(c.t, node.Target()+" to listen", func() bool {
		conn, err := net.Dial("tcp", node.Listen.Plus(config.MetricsPort).String())
		if err == nil {
			conn.Close()
		}
		return err == nil || c.Gone()
	})
}

func (c command) printed() string { return string(must(os.ReadFile(c.output))) }

// exits waits for the command to end with a status, and returns what it printed.
func (c command) exits(status int) string {
	c.t.Helper()
	eventually(c.t, fmt.Sprint("the end of ", c.args), c.Gone)
	if c.Status.Signaled() {
		c.t.Fatalf("%v was ended by a signal: %v", c.args, c.Status.Signal())
	}
	if c.Status.ExitStatus() != status {
		c.t.Fatalf("%v exited with %d, not %d", c.args, c.Status.ExitStatus(), status)
	}
	return c.printed()
}

// shows waits for a command that only asks to print some words. It must succeed each time.
func shows(t *testing.T, env, args []string, words ...string) {
	t.Helper()
	eventually(t, fmt.Sprintf("%v to print %q", args, words), func() bool {
		printed := start(t, env, args...).exits(0)
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(printed, word) })
	})
}

func (c command) kill() {
	if !c.Gone() { // or its number may be another's
		c.Signal(syscall.SIGKILL)
	}
	<-c.Done
}

func (c command) interrupt() command {
	if !c.Gone() { // or its number may be another's
		c.Signal(syscall.SIGINT)
	}
	return c
}

// eventually waits for a condition. One that starts a program is asked less
// often, or each waiting test would take a processor from the nodes.
func eventually(t *testing.T, what string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for asked := time.Now(); !condition(); asked = time.Now() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(min(max(20*time.Millisecond, 2*time.Since(asked)), 500*time.Millisecond))
	}
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(text), 0o644)); err != nil {
		t.Fatal(err)
	}
	return path
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

var (
	firstNetwork = rand.Uint32N(1 << 16)
	networks     atomic.Uint32
)

// loopback is an address whose /24 no other test of this run has. Drawn at random,
// two of a run's thousand addresses would now and then be one.
func loopback() string {
	network := (firstNetwork + networks.Add(1)) % (254 * 256)
	return fmt.Sprintf("127.%d.%d.%d", 1+network/256, network%256, 1+rand.N(254))
}

// environment reads the variables that an env file exports.
func environment(dir string) []string {
	text := strings.NewReplacer("export ", "", "'", "").Replace(string(must(os.ReadFile(filepath.Join(dir, "env")))))
	if key := filepath.Join(dir, "authority.key"); exists(key) { // a lab's file names its own
		text += "LODESTAR_SIGNING_KEY=" + key
	}
	return strings.Split(strings.TrimSpace(text), "\n")
}

// writeApp writes an app whose instances note their process ids in their data.
func writeApp(t *testing.T, version int) string {
	t.Helper()
	dir := t.TempDir()
	write(t, filepath.Join(dir, "files", "run.sh"), fmt.Sprintf("echo $$ >\"$LODESTAR_DATA/pid.%d\"\nexec sleep 600\n", version))
	return write(t, filepath.Join(dir, "app.yaml"),
		"metadata: {name: hello}\nspec: {artifact: files, command: [sh, run.sh], replicas: all, rollout: {minHealthy: 200ms, deadline: 100h}}\n")
}

// instancesOf lists the process ids that a version's instances noted under dir.
func instancesOf(dir string, version int) (pids []int) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == fmt.Sprintf("pid.%d", version) {
			text, _ := os.ReadFile(path)
			if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
				pids = append(pids, pid)
			}
		}
		return nil
	})
	return pids
}

// livingInstancesOf leaves out those that have ended, whose numbers any process or thread may have by now.
func livingInstancesOf(dir string, version int) []int {
	return slices.DeleteFunc(instancesOf(dir, version), func(pid int) bool {
		workplace, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		p, _ := procs.Find(pid)
		return p.Session != pid || !strings.HasPrefix(workplace, dir)
	})
}

// alive says whether a number is in use. An ended process's may soon be again.
func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestWrongUsageExitsWithTwo(t *testing.T) {
	fleet := write(t, filepath.Join(t.TempDir(), "fleet.yaml"), "ground: {node: 1}\nrelais: []\n")
	for line, want := range map[string]string{
		"deplyo":                               "Did you mean this?",
		"lab rnu":                              `unknown command "rnu"`,
		"relay":                                `"config" not set`,
		"status -o xml":                        "it must be text or json",
		"agent --config absent.yaml":           "no such file",
		"lab run smoke --out unused --speed 0": "--speed must be above 0",
		"init --out unused -f " + fleet:        `fleet.yaml:2: unknown key "relais"; did you mean "relays"?`,
		"lab run smoke --out unused --hosts a,b,c": "missing [host]",
	} {
		if got := start(t, nil, strings.Fields(line)...).exits(2); !strings.Contains(got, want) {
			t.Errorf("%s printed %q, without %q", line, got, want)
		}
	}
}
