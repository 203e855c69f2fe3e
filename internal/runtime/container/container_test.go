package container

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/agent/agenttest"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/process"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type rig struct {
	*agenttest.Rig
	t          *testing.T
	shell      []byte
	containers *process.Runtime
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	return newSerialRig(t)
}

func newSerialRig(t *testing.T) *rig {
	r := &rig{t: t, shell: it.Shell(t), Rig: agenttest.New(t)}
	r.open()
	return r
}

func (r *rig) open() (survivors []agent.Instance) {
	config := process.Config{Loop: r.Loop, Dir: r.Dir, Read: r.Read}
	r.containers = must(New(config, must(process.New(config))))
	return r.Use(r.containers)
}

func (r *rig) image(config oci.ImageConfig) string {
	users := it.Layer(
		it.File("etc/passwd", "root:x:0:0::/root:/bin/sh\ntoor:x:0:0::/root:/bin/sh\napp:x:1000:1001::/home/app:/bin/sh\n"), it.File("etc/group", "staff:x:50:other,app\n"),
		it.File("srv/text", "whole"),
	)
	return it.Layout(it.Image{Config: config, Layers: [][]byte{r.shell, users}}).Write(r.t.TempDir())
}

func (r *rig) start(image string, app spec.App, script string) string {
	app.Command, app.Derived.FillsEnv = []string{"sh", "-c", script}, app.Derive().FillsEnv
	return r.Start(agent.Instance{App: "web", Spec: app, Env: app.Env}, image)
}

// prints runs a script to its end.
func (r *rig) prints(image string, app spec.App, script, want string) {
	r.t.Helper()
	exit := r.Exit(r.start(image, app, script))
	if got := strings.TrimSpace(r.Log("web")); got != want {
		r.t.Errorf("%s: got %q and %+v, want %q", script, got, exit, want)
	}
}

func (r *rig) awaitLog(want string) {
	r.Loop.Await(func() bool { return strings.Contains(r.Log("web"), want) })
}

func (r *rig) checkNothingIsLeft() {
	r.t.Helper()
	for _, dir := range []string{"bundles", "runc", "instances", "run"} {
		if left := must(os.ReadDir(r.containers.Own(dir))); len(left) > 0 {
			r.t.Errorf("%s has %v", dir, left)
		}
	}
	if strings.Contains(string(must(os.ReadFile("/proc/self/mountinfo"))), r.containers.Own("bundles")) {
		r.t.Error("a mount is left")
	}
}

func TestOnlyTheSpecCanChooseRootAndTheDataFollowsItsUser(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct{ inImage, inSpec, want string }{
		{"", "", "65534 65534 /lodestar/data"},
		{"root", "", "65534 65534 /lodestar/data"},
		{"0:0", "", "65534 65534 /lodestar/data"},
		{"app", "", "1000 1001 50 /home/app"},
		{"app", "7:staff", "7 50 /lodestar/data"},
		{"app", "root", "0 0 /root"},
		{"1000", "", "1000 1001 50 /home/app"},
	} {
		r.prints(r.image(oci.ImageConfig{User: c.inImage}), spec.App{User: c.inSpec}, "echo >>$LODESTAR_DATA/kept && echo $(id -u) $(id -G) $HOME >/dev/stdout", c.want)
	}
	for name, want := range map[string]string{"ghost": `the image has no user "ghost"`, "toor": `"toor" is root`, "1879048200": "kept for process apps"} {
		if exit := r.Exit(r.start(r.image(oci.ImageConfig{}), spec.App{User: name}, "")); !strings.Contains(exit.Problem, want) || exit.Refused {
			t.Errorf("%s: got %+v", name, exit)
		}
	}
	r.checkNothingIsLeft()
}

func TestAContainerSeesItsImageAndChangesNothingInIt(t *testing.T) {
	r := newRig(t)
	image, root := r.image(oci.ImageConfig{WorkingDir: "/srv", Env: []string{"A=image", "PORT=1"}}), spec.App{User: "root", Port: 81}
	r.prints(image, root, "echo $$ $A $PORT $(cat text); echo changed >text; cat text; test -e "+r.Dir+" || echo apart", "1 image 81 whole\nchanged\napart")
	r.prints(image, root, "cat text; unshare -U id 2>/dev/null || echo , confined", "whole, confined")

	text := must(filepath.Glob(r.containers.Own(layersDir, "*", filesDir, "srv/text")))[0]
	must(0, os.WriteFile(text, []byte("whale"), 0))
	r.prints(image, root, "cat text", "whole")
}

func TestABadImageIsHeldAgainstTheRelease(t *testing.T) {
	r := newRig(t)
	damaged := it.Image{Layers: [][]byte{it.Layer(it.File("a", "1"))}}.Docker()
	damaged["0/layer.tar"] = it.Layer(it.File("a", "2"))
	for want, files := range map[string]it.Files{
		"layer 1 of the image: it does not match its digest": damaged,
		"the image is for linux/s390x":                       it.Image{Architecture: "s390x"}.Docker(),
		"it is not an image":                                 {"run.sh": nil},
	} {
		if exit := r.Exit(r.start(files.Write(t.TempDir()), spec.App{}, "")); !strings.Contains(exit.Problem, want) || exit.Refused {
			t.Errorf("got %+v, want %q", exit, want)
		}
	}
}

func TestLimitsHold(t *testing.T) {
	r := newRig(t)
	image, limited := r.image(oci.ImageConfig{}), spec.App{Resources: spec.Resources{Memory: 32 << 20, CPU: 0.5}}
	r.prints(image, limited, "cd /sys/fs/cgroup; set -- $(cat cpu.max cpu/cpu.cfs_quota_us 2>/dev/null); echo $1", "50000")
	if exit := r.Exit(r.start(image, limited, "exec dd if=/dev/zero of=/dev/null bs=256M count=1")); !strings.Contains(exit.Problem, "out of memory at its limit") {
		t.Errorf("got %+v", exit)
	}
}

func TestAnyUserMayBindALowPort(t *testing.T) {
	r := newRig(t)
	r.prints(r.image(oci.ImageConfig{}), spec.App{Port: 81}, fmt.Sprintf("httpd -p 127.81.%d.%d:$PORT && id -u", rand.N(256), 1+rand.N(254)), "65534")
}

const untilStopped = "trap 'echo stopped; exit' TERM; trap 'echo quit; exit' QUIT; echo up; sleep 600 & wait"

func TestTheHealthCommandRunsInside(t *testing.T) {
	r := newRig(t)
	app := spec.App{Health: spec.Health{Exec: []string{"sh", "-c", "test -e $LODESTAR_DATA/ready -a -e /srv/text"}}}
	id := r.start(r.image(oci.ImageConfig{StopSignal: "SIGQUIT"}), app, untilStopped)
	r.awaitLog("up")
	r.Loop.Await(func() bool { return r.Last[id].Problem != "" })
	must(0, os.WriteFile(r.containers.Path("data", "web", "ready"), nil, 0o644))
	r.Healthy(id)

	l, launch := &launcher{Tree: r.containers.Tree}, process.Launch{Instance: agent.Instance{ID: id}}
	check := func(limit time.Duration, argv ...string) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		launch.Spec.Health.Exec = argv
		return l.Check(ctx, launch)
	}
	if check(time.Second, "dd", "if=/dev/zero", "of=/dev/null") == nil {
		t.Error("a check that hangs has passed")
	}
	r.Loop.Await(func() bool { return check(time.Minute, "sh", "-c", "! pidof dd") == nil })
	if exit := r.Stop(id); r.Log("web") != "up\nquit\n" {
		t.Errorf("got %+v and %q", exit, r.Log("web"))
	}
	r.checkNothingIsLeft()
}

func TestTheNextAgentAdoptsAContainerOrEndsIt(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{})
	id := r.start(image, spec.App{}, untilStopped)
	r.awaitLog("up")
	r.containers.Close()
	if survivors := r.open(); len(survivors) != 1 || survivors[0].ID != id {
		t.Fatalf("got %v", survivors)
	}
	r.Healthy(id)
	if r.Stop(id); r.Log("web") != "up\nstopped\n" {
		t.Errorf("got %q", r.Log("web"))
	}
	r.checkNothingIsLeft()

	t.Log("Without its shim, nobody reads a container's output or sees its exit.")
	id = r.start(image, spec.App{}, "trap exit TERM; echo again; sleep 600 & wait")
	r.awaitLog("again")
	r.containers.Close()
	shim := must(wire.Decode[struct {
		PID int `cbor:"10,keyasint"`
	}](must(os.ReadFile(r.containers.Own("instances", id))))).PID
	must(0, unix.Kill(shim, unix.SIGKILL))
	must(unix.Wait4(shim, nil, 0, nil))
	if survivors := r.open(); len(survivors) != 0 {
		t.Errorf("got %v", survivors)
	}
	r.checkNothingIsLeft()
}

func TestAHookOfAnotherUserGivesTheDataBackToTheInstanceThatStillRuns(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{})
	r.start(image, spec.App{User: "app"}, `cd $LODESTAR_DATA; echo kept >f; echo up; until test -s go -a -w go -a -w f; do sleep 0.05; done; echo still mine`)
	r.awaitLog("up")
	hook := agent.Instance{App: "web", Hook: true}
	hook.Spec.Hooks.BeforeRollout = []string{"sh", "-c", "cat $LODESTAR_DATA/f >$LODESTAR_DATA/go; exit 1"}
	r.Exit(r.Start(hook, image))
	var data unix.Stat_t
	if must(0, unix.Stat(r.containers.Path("data", "web", "go"), &data)); data.Uid != 1000 || data.Gid != 1001 || data.Size == 0 {
		t.Fatalf("the hook left %d bytes to %d:%d", data.Size, data.Uid, data.Gid)
	}
	r.awaitLog("still mine")
}
