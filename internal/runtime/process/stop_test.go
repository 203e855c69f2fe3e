package process

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/protocol/spec"
)

// pids waits for the app to print a line of process numbers.
func (r *rig) pids() (pids []int) {
	r.loop.Await(func() bool { return strings.HasSuffix(r.output(), "\n") })
	for field := range strings.FieldsSeq(r.output()) {
		pids = append(pids, must(strconv.Atoi(field)))
	}
	return pids
}

func (r *rig) checkGone(pids ...int) {
	r.t.Helper()
	for _, pid := range pids {
		if birth(pid) != "" {
			r.t.Errorf("process %d still runs", pid)
		}
	}
}

// flushes is a server that needs a moment after its stop signal.
const flushes = `trap "sleep 0.3; echo flushed; exit" TERM; echo $$; while :; do sleep 0.05; done 2>/dev/null`

func TestEveryProcessHasTheSignalAndItsGrace(t *testing.T) {
	for name, text := range map[string]string{
		"under a wrapper":       `sh -c '` + flushes + `'; echo wrapper`,
		"in another session":    `setsid sh -c '` + flushes + `' & wait`,
		"a daemon beside it":    `(env -i setsid sh -c '` + flushes + `' &); exec sleep 100`,
		"a daemon in its place": `(setsid sh -c '` + flushes + `' &)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.Start(script("a", text))
			pids := r.pids()
			r.awaitHealth("a", true)
			r.Stop("a")
			if r.awaitExit("a"); !strings.HasSuffix(r.output(), "\nflushed\n") {
				t.Errorf("it printed %q", r.output())
			}
			r.checkGone(pids...)
		})
	}
}

func TestTheSpecChoosesTheSignalAndTheGrace(t *testing.T) {
	t.Parallel()
	// Only a grace above the usual one can be told from it on a machine that stalls.
	const long, short = spec.DefaultGrace + 5*time.Second, time.Second
	r := newRig(t)
	stubborn := script("a", `trap "echo interrupted" INT; echo $$; while :; do sleep 0.05; done`)
	stubborn.Spec.Stop = spec.Stop{Signal: "SIGINT", Grace: spec.Duration(long)}
	r.Start(stubborn)
	r.pids()
	began := time.Now()
	r.Stop("a")
	exit, took := r.awaitExit("a"), time.Since(began)
	if strings.Count(r.output(), "interrupted") != 1 || exit.Problem != "signal: killed" || took < long {
		t.Errorf("after %v: %+v, %q", took, exit, r.output())
	}

	hasty := script("b", `trap "" TERM; echo deaf; exec sleep 600`)
	hasty.Spec.Stop.Grace = spec.Duration(short)
	r.Start(hasty)
	r.awaitHealth("b", true)
	r.loop.Await(func() bool { return r.output() == "deaf\n" })
	given := r.live[hasty.ID].request.Grace
	r.Stop("b")
	if exit := r.awaitExit("b"); exit.Problem != "signal: killed" || given != short {
		t.Errorf("with a grace of %v: %+v", given, exit)
	}
}

func TestADaemonsEndIsItsInstances(t *testing.T) {
	r := newRig(t)
	r.Start(script("a", `setsid sh -c 'sleep 100 & until test $(cut -d" " -f4 /proc/$$/stat) != $1; do sleep 0.05; done; echo $$ $!; wait' - $$ &`))
	pids := r.pids()
	r.loop.Await(func() bool { return must(readRecord(r.Own("instances", ownID("a")), ownID("a"))).PID == pids[0] })
	must(0, unix.Kill(pids[0], unix.SIGKILL))
	if exit := r.awaitExit("a"); exit.Problem != "signal: killed" {
		t.Errorf("exit: %+v", exit)
	}
	r.checkGone(pids...)
}

func TestHooksAndChecksLeaveNoProcess(t *testing.T) {
	const leaves = `sleep 100 & echo $! >>"$LODESTAR_DATA/left"; env -i setsid sleep 100 & echo $! >>"$LODESTAR_DATA/left"`
	r := newRig(t)
	r.Start(hook("hook", leaves))
	if exit := r.awaitExit("hook"); exit.Problem != "" {
		t.Errorf("exit: %+v", exit)
	}
	r.Start(script("a", "exec sleep 100"))
	r.awaitHealth("a", true)
	launch := r.live[ownID("a")].launch()
	launch.Spec.Health.Exec = []string{"./run", leaves}
	if err := r.launcher.Check(t.Context(), launch); err != nil {
		t.Error(err)
	}
	left := strings.Fields(string(must(os.ReadFile(r.Path("data", "web", "left")))))
	if len(left) != 4 {
		t.Fatalf("they started %v", left)
	}
	for _, pid := range left {
		r.checkGone(must(strconv.Atoi(pid)))
	}
}

func TestStopAllGivesEachItsSignal(t *testing.T) {
	r := newRig(t)
	r.Start(script("a", flushes))
	pids := r.pids()
	r.Close()
	if err := StopAll(r.dir); err != nil {
		t.Fatal(err)
	}
	r.checkGone(pids...)
	if r.open(); len(r.survivors) != 0 || !strings.HasSuffix(r.output(), "flushed\n") {
		t.Errorf("%v survive, and it printed %q", r.survivors, r.output())
	}
}
