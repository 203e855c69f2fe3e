package process

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/protocol/spec"
)

func TestADaemonWithItsOwnSessionAndEnvironmentEndsIfItsShimIsKilled(t *testing.T) {
	for _, agentIsUp := range []bool{true, false} {
		r := newRig(t)
		r.Start(script("a", `(env -i PATH=$PATH setsid sh -c 'echo $$; exec sleep 600' &); exec sleep 600`))
		daemon, saved := r.pids()[0], must(readRecord(r.Own("instances", ownID("a")), ownID("a")))
		if !agentIsUp {
			r.Close()
		}
		must(0, unix.Kill(saved.Shim, unix.SIGKILL))
		if agentIsUp {
			r.awaitExit("a")
		} else {
			r.loop.Await(func() bool { return !saved.lives() })
			r.open()
		}
		r.checkGone(daemon)
	}
}

func TestAHookThatExitsWellOnAnothersStopHasNotSucceeded(t *testing.T) {
	r := newRig(t)
	run := hook("hook", `trap "exit 0" TERM; touch $LODESTAR_DATA/begun; while :; do sleep 0.05; done`)
	run.Spec.Stop.Grace = spec.Duration(time.Hour)
	r.Start(run)
	r.loop.Await(func() bool { return unix.Access(r.Path("data", "web", "begun"), unix.F_OK) == nil })
	r.Close()
	must(0, StopAll(r.dir))
	r.open()
	if exit := r.awaitExit("hook"); !exit.Lost {
		t.Errorf("exit: %+v", exit)
	}
}
