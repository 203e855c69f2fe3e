package process

import (
	"os"
	"strings"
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

func TestACommandsEndIsToldIfItsShimIsSignalled(t *testing.T) {
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGKILL} {
		r := newRig(t)
		app := script("a", `trap "" TERM; sleep 600 & trap - TERM; echo $!; exec sleep 600`)
		app.Spec.Stop.Grace = spec.Duration(time.Hour)
		r.Start(app)
		helper := r.pids()[0]
		r.awaitHealth("a", true)
		func() {
			defer func() { _ = unix.Kill(helper, unix.SIGKILL) }()
			must(0, unix.Kill(must(readRecord(r.Own("instances", app.ID), app.ID)).Shim, signal))
			r.loop.Await(func() bool { return r.last[app.ID].Ending })
		}()
		r.awaitExit("a")
	}
}

func TestTheNextAgentLearnsHowACommandEndedOnAFullDisk(t *testing.T) {
	const wait = `until test -e "$LODESTAR_DATA/go"; do sleep 0.05; done; `
	for problem, work := range map[string]agent.Instance{"exit status 7": script("a", wait+"exit 7"), "": hook("a", wait+"exit 0")} {
		r := newRig(t)
		r.Start(work)
		var left record
		r.loop.Await(func() bool {
			left, _ = readRecord(r.Own("instances", work.ID), work.ID)
			return left.PID != 0
		})
		r.Close()
		r.open()
		must(0, unix.Prlimit(left.Shim, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		must(0, os.WriteFile(r.Path("data", "web", "go"), nil, 0o644))
		if exit := r.awaitExit("a"); exit.Problem != problem || exit.Lost || !strings.Contains(exit.Unlogged, "may be missing") {
			t.Errorf("exit: %+v, not %q", exit, problem)
		}
	}
}

func TestTheLastWordsOfAnInstanceOutlastAFullDisk(t *testing.T) {
	r, work := newRig(t), script("a", `until test -e "$LODESTAR_DATA/go"; do sleep 0.05; done; echo out of luck; exit 7`)
	r.Start(work)
	var left record
	r.loop.Await(func() bool {
		left, _ = readRecord(r.Own("instances", work.ID), work.ID)
		return left.PID != 0
	})
	must(0, unix.Prlimit(left.Shim, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	must(0, os.WriteFile(r.Path("data", "web", "go"), nil, 0o644))
	if exit := r.awaitExit("a"); exit.Unlogged != "out of luck\n" {
		t.Errorf("exit: %+v", exit)
	}
}

func TestAStartIsToldOnceItsCommandHasBegun(t *testing.T) {
	r, instance := newRig(t), script("slow", "exec sleep 600")
	unlock := r.lockData(instance.App) // as a long change of its owner would
	r.Start(instance)
	told := false
	r.AfterStart(instance.ID, func() { told = true })
	r.loop.Idle(50 * time.Millisecond)
	if told {
		t.Error("it was told ahead")
	}
	unlock()
	if r.loop.Await(func() bool { return told }); must(readRecord(r.Own("instances", instance.ID), instance.ID)).PID == 0 {
		t.Error("it has no process")
	}
	r.Stop(instance.ID)
	r.awaitExit("slow")
}
