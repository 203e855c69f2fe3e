package main

import (
	"os"
	"strings"
	"testing"

	"lodestar/internal/content/release"
)

func TestOneSurvivorIsNotVouchedForBesideReplicasThatWouldSuspendNothing(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, _, _ := newInstallationOf(t, released)
	in.program = current
	in.install(three("ground")...)
	in.operate("token", "create", "ada", "--role", "admin")
	// The token is on every disk once all three have the same digest.
	in.ledgersAgree()
	for _, replica := range three("ground") {
		in.running[replica].interrupt().exits(0)
	}
	emptied := three("ground")[1:]
	for _, replica := range emptied {
		must(0, release.Remove(in.node(replica).Data))
	}
	in.program = released
	for _, replica := range emptied {
		in.start(replica)
	}
	in.program = current
	in.start("ground/0")
	vouch := func(want string) {
		t.Helper()
		eventually(t, want, func() bool {
			vouch := launch(t, []string{current}, environment(in.out), "replicas", "vouch")
			<-vouch.Done
			return strings.Contains(vouch.exits(vouch.Status.ExitStatus()), want)
		})
	}
	vouch("runs an older program")
	for _, replica := range emptied {
		in.running[replica].interrupt().exits(0)
		in.start(replica)
	}
	vouch("tokens are suspended")
}
