package process

import (
	"testing"

	"golang.org/x/sys/unix"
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
