package container

import (
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
)

const (
	// spoil leaves files that only root, and a user of its choice, can use.
	spoil = `umask 077; for d in $LODESTAR_DATA /var/db; do cd $d; mkdir d; echo a >d/f; echo b >g; chown 999 g; done`
	use   = `for d in $LODESTAR_DATA /var/db; do cd $d; cat d/f g && touch d/f g d/new; done`
)

func (r *rig) imageWithVolume() string {
	return r.image(oci.ImageConfig{Volumes: map[string]struct{}{"/var/db": {}}})
}

func TestWhatARootContainerLeftGoesToTheNextUser(t *testing.T) {
	r := newRig(t)
	image, good := r.imageWithVolume(), spec.App{User: "app", Stateful: true}
	r.prints(image, good, "", "")
	r.prints(image, spec.App{User: "root", Stateful: true}, spoil, "")
	r.containers.Close()
	r.open()
	r.prints(image, good, use, "a\nb\na\nb")
	r.prints(image, spec.App{User: "7", Stateful: true}, "chmod 600 /var/db/g; "+use, "a\nb\na\nb")
}

func TestARootHookGivesItsFilesToTheInstanceThatStillRuns(t *testing.T) {
	r := newRig(t)
	image := r.imageWithVolume()
	id := r.start(image, spec.App{User: "app", Stateful: true}, "echo up; until test -e $LODESTAR_DATA/go; do sleep 0.05; done; "+use)
	r.awaitLog("up")
	for _, script := range []string{"exit 1", spoil, "touch $LODESTAR_DATA/go"} {
		hook := agent.Instance{App: "web", Hook: true, Spec: spec.App{User: "root", Stateful: true}}
		hook.Spec.Hooks.BeforeRollout = []string{"sh", "-c", script}
		r.Exit(r.Start(hook, image))
	}
	if exit := r.Exit(id); r.Log("web") != "up\na\nb\na\nb\n" {
		t.Errorf("got %q and %+v", r.Log("web"), exit)
	}
}

func TestARootContainerKeepsTheOwnersThatItChose(t *testing.T) {
	r := newRig(t)
	image, root := r.imageWithVolume(), spec.App{User: "root", Stateful: true}
	r.prints(image, spec.App{User: "app", Stateful: true}, "", "")
	r.prints(image, root, spoil, "")
	hook := agent.Instance{App: "web", Hook: true, Spec: root}
	hook.Spec.Hooks.BeforeRollout = []string{"sh", "-c", "exit"}
	r.Exit(r.Start(hook, image))
	r.prints(image, root, "cd $LODESTAR_DATA; stat -c %u d g", "0\n999")
}

func TestTheServingInstanceKeepsItsDataWhileAnotherUsersHookRuns(t *testing.T) {
	r := newRig(t)
	var disk unix.Statfs_t
	if must(0, unix.Statfs(r.Dir, &disk)); disk.Type != unix.EXT4_SUPER_MAGIC && disk.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this file system may be unable to map a mount's users")
	}
	const await = `umask 077; cd $LODESTAR_DATA; await() { until test -e $1; do sleep 0.05; done; }; `
	image := r.imageWithVolume()
	id := r.start(image, spec.App{User: "app", Stateful: true}, await+"echo old >/var/db/f; echo up; until test -e new -o ! -w .; do sleep 0.05; done; cat new /var/db/f; touch seen")
	r.awaitLog("up")
	hook := agent.Instance{App: "web", Hook: true, Spec: spec.App{User: "7", Stateful: true}}
	hook.Spec.Hooks.BeforeRollout = []string{"sh", "-c", await + "test -O . -a -O /var/db/f && id -u >draft && mv draft new && await seen"}
	hookID := r.Start(hook, image)
	if exit := r.Exit(id); r.Log("web") != "up\n7\nold\n" {
		t.Fatalf("got %q and %+v", r.Log("web"), exit)
	}
	if exit := r.Exit(hookID); exit.Problem != "" {
		t.Errorf("the hook: %+v", exit)
	}
}
