package process

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

func TestACommandsEndIsToldWhileItsHelperOutlastsTheStopSignal(t *testing.T) {
	r := newRig(t)
	app := script("a", `trap "" TERM; sleep 600 & echo $!; exit 1`)
	app.Spec.Stop.Grace = spec.Duration(time.Hour)
	ending, record := false, r.events
	r.events = func(event agent.Event) { // a verdict on its health may come later
		ending = ending || event.Ending
		record(event)
	}
	r.Start(app)
	helper := r.pids()[0]
	func() {
		defer func() { _ = unix.Kill(helper, unix.SIGKILL) }()
		r.loop.Await(func() bool { return ending })
	}()
	if exit := r.awaitExit("a"); exit.Problem != "exit status 1" {
		t.Errorf("exit: %+v", exit)
	}
}

func TestACommandsEndIsToldToTheNextAgentToo(t *testing.T) {
	r := newRig(t)
	app := script("a", `trap "" TERM; sleep 600 & echo $!; until test -e "$LODESTAR_DATA/go"; do sleep 0.05; done; exit 1`)
	app.Spec.Stop.Grace = spec.Duration(time.Hour)
	r.Start(app)
	helper := r.pids()[0]
	r.Close()
	r.open()
	ending, record := false, r.events
	r.events = func(event agent.Event) {
		ending = ending || event.Ending
		record(event)
	}
	func() {
		defer func() { _ = unix.Kill(helper, unix.SIGKILL) }()
		must(0, os.WriteFile(r.Path("data", "web", "go"), nil, 0o644))
		r.loop.Await(func() bool { return ending })
	}()
	r.awaitExit("a")
}
