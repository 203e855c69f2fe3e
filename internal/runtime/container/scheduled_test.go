package container

import (
	"os"
	"testing"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/procs"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func (r *rig) startRun(script string) (id string) {
	app := spec.App{Schedule: "* * * * *"}
	app.Hooks.BeforeRollout, app.Hooks.Timeout = []string{"sh", "-c", script}, spec.Duration(time.Hour)
	return r.Start(agent.Instance{App: "web", Spec: app, Hook: true}, r.image(oci.ImageConfig{}))
}

func TestAScheduledContainerEndsAsAnyOtherDoes(t *testing.T) {
	r := newRig(t)
	if exit := r.Exit(r.startRun("test $$ = 1 && exit 3")); exit.Problem != "exit status 3" {
		t.Errorf("got %+v", exit)
	}
	if exit := r.Exit(r.startRun("true")); exit.Problem != "" {
		t.Errorf("got %+v", exit)
	}
	id := r.startRun("trap 'exit 4' TERM; echo up; sleep 600 & wait")
	r.awaitRun()
	r.containers.Close()
	r.open()
	r.containers.Stop(id)
	if exit := r.Exit(id); exit.Problem != "exit status 4" {
		t.Errorf("got %+v", exit)
	}
	r.checkNothingIsLeft()
}

func (r *rig) awaitRun() {
	r.Loop.Await(func() bool {
		log, _ := os.ReadFile(r.containers.LogPath("web", true)) // it may not have begun
		return string(log) == "up\n"
	})
}

func TestAScheduledContainerEndsWithItsShimWithNoAgent(t *testing.T) {
	r := newRig(t)
	id := r.startRun("echo up; while :; do sleep 600; done")
	r.awaitRun()
	r.containers.Close()
	defer r.open()
	shim := must(wire.Decode[struct {
		PID int `cbor:"10,keyasint"`
	}](must(os.ReadFile(r.containers.Own("instances", id))))).PID
	run := procs.Descendants(shim)
	if must(0, unix.Kill(shim, unix.SIGKILL)); len(run) == 0 {
		t.Fatal("the run has no process")
	}
	for _, p := range run {
		r.Loop.Await(func() bool {
			now, lives := procs.Find(p.PID)
			return !lives || now.Zombie || now.Start != p.Start
		})
	}
}
