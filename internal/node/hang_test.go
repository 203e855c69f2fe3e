package node

import (
	"context"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/upgrade"
)

// stuckHost has no network, and never returns from Listen.
type stuckHost struct{ RealHost }

func (stuckHost) Listen(string) (net.Listener, error)                    { select {} }
func (stuckHost) Dial(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }

// agentWithASpare installs an agent that has a second program to change to.
func agentWithASpare(t *testing.T, dir string) config.Node {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet, err := spec.ParseFleet("fleet.yaml", []byte("ground: {node: 1}\nclusters: [{name: mars, node: 3, machines: 1, quota: 1GB}]\n"))
	check(err)
	in, err := config.Open(dir, config.OnLoopback(fleet), nil)
	check(err)
	nodes := in.Nodes()
	check(in.Write(nodes))
	agent, err := config.Read(nodes[len(nodes)-1].Path())
	check(err)
	const format, spare, release = 1, 7, 1
	state := wire.Encode(map[int]map[int]digest.Sum{spare: {release: digest.Of(nil)}})
	file := wire.Encode([]any{format, digest.Of(append([]byte{format}, state...)), state})
	check(upgrade.Dir(filepath.Join(agent.Data, "program")).Write("state", file))
	return agent
}

// The node replaces its own process, so this runs in another, whose clock is the test's.
func TestANodeThatHangsStartsAgain(t *testing.T) {
	const dirEnv, startedEnv = "HANG_TEST_DIR", "HANG_TEST_STARTED"
	switch dir := os.Getenv(dirEnv); {
	case dir == "":
		cmd := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), dirEnv+"="+t.TempDir())
		if output, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(output), "the program hangs") {
			t.Errorf("%v: %s", err, output)
		}
	case os.Getenv(startedEnv) == "":
		t.Setenv(startedEnv, "1")
		agent := agentWithASpare(t, dir)
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // what waits for signals would stop the test's clock
		synctest.Test(t, func(t *testing.T) {
			go func() { t.Error("it ended:", Run(t.Context(), agent, stuckHost{}, os.Stderr, false)) }()
			time.Sleep(time.Hour)
			t.Fatal("after an hour, it has not started again")
		})
	}
}
