package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop/looptest"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

var testRelease = digest.Of([]byte("release"))

type rig struct {
	*Runtime
	t         *testing.T
	loop      looptest.Loop
	dir, user string
	survivors []agent.Instance
	last      map[string]agent.Event
}

// privateDir is one that only its owner may enter.
func privateDir(t *testing.T) string {
	private := t.TempDir()
	if err := os.Chmod(private, 0o700); err != nil {
		t.Fatal(err)
	}
	return private
}

func newRig(t *testing.T) *rig { return newRigAs(t, "") }

func newRigAs(t *testing.T, user string) *rig {
	r := &rig{t: t, user: user, dir: filepath.Join(privateDir(t), "apps")}
	r.open()
	r.prepare(testRelease)
	t.Cleanup(func() {
		for id := range r.live {
			r.Stop(id)
		}
		r.loop.Await(func() bool { return len(r.live) == 0 })
		r.Close()
	})
	return r
}

func (r *rig) open() {
	r.loop, r.last = looptest.New(r.t, 1), map[string]agent.Event{}
	install := func(_ digest.Sum, dir string, uid, gid int) error {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
		// Another test's fork would hold the script open for writing, and it could not be run.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		private := filepath.Join(dir, "private")
		return errors.Join(os.WriteFile(filepath.Join(dir, "run"), []byte("#!/bin/sh\neval \"$1\"\n"), 0o755),
			os.WriteFile(private, []byte("mine\n"), 0o600), os.Chown(private, uid, gid), os.Chmod(filepath.Join(dir, "run"), 0o755))
	}
	var err error
	if r.Runtime, err = New(Config{Loop: r.loop, Dir: r.dir, User: r.user, Hidden: []string{filepath.Dir(r.dir)}, Install: install}); err != nil && strings.Contains(err.Error(), "no mount namespace") {
		tooltest.Lacks(r.t, "the right to mount: "+err.Error())
	} else if err != nil {
		r.t.Fatal(err)
	}
	r.survivors = r.Watch(func(event agent.Event) { r.last[event.ID] = event })
}

func (r *rig) prepare(release digest.Sum) { r.prepareFor("web", release) }

func (r *rig) prepareFor(app string, release digest.Sum) {
	prepared := false
	r.Prepare(app, release, func(err error) { prepared = err == nil })
	r.loop.Await(func() bool { return prepared })
}

var idSuffix = "-" + rand.Text()

// ownID gives a name an ending that no other run of these tests has, unless it has
// that already. An instance's processes and control group are found by its ID, machine-wide.
func ownID(name string) string { return strings.TrimSuffix(name, idSuffix) + idSuffix }

func (r *rig) Stop(id string) { r.Runtime.Stop(ownID(id)) }

func script(id, text string) agent.Instance {
	app := spec.DefaultApp()
	app.Command = []string{"./run", text}
	return agent.Instance{ID: ownID(id), App: "web", Generation: 1, Release: testRelease, Spec: app, Env: map[string]string{"GREETING": "hi"}}
}

func (r *rig) awaitHealth(id string, healthy bool) agent.Event {
	id = ownID(id)
	r.loop.Await(func() bool { return r.last[id].ID != "" && r.last[id].Healthy == healthy || r.last[id].Exited })
	if r.last[id].Exited {
		r.t.Fatalf("it exited: %s: %s", r.last[id].Problem, r.output())
	}
	return r.last[id]
}

func (r *rig) awaitExit(id string) agent.Event {
	id = ownID(id)
	r.loop.Await(func() bool { return r.last[id].Exited })
	return r.last[id]
}

func (r *rig) output() string {
	var text *string
	r.Tail("web", false, 1000, func(tail []byte, _ int64) { text = new(string(tail)) })
	r.loop.Await(func() bool { return text != nil })
	return *text
}

func TestInstanceGetsItsEnvironmentAndNothingElse(t *testing.T) {
	t.Setenv("LODESTAR_TOKEN", "the agent's own")
	r := newRig(t)
	r.Start(script("a", `echo kept > "$LODESTAR_DATA/f"; cat "$LODESTAR_DATA/f" "$PWD/run" | head -2; echo "$GREETING[$LODESTAR_TOKEN]$((PORT>0))" >> /dev/stderr; exit 3`))
	if exit := r.awaitExit("a"); exit.Problem != "exit status 3" || exit.Lost || exit.Refused {
		t.Errorf("exit: %+v", exit)
	}
	if got := r.output(); got != "kept\n#!/bin/sh\nhi[]1\n" {
		t.Errorf("output: %q", got)
	}
}

func TestAppOfARootAgentIsNotRootAndCannotReachItsFiles(t *testing.T) {
	needRoot(t)
	t.Setenv("PATH", privateDir(t)+":"+os.Getenv("PATH"))
	r := newRig(t)
	if strings.Contains(r.launcher.(*native).path, t.Name()) {
		t.Errorf("the apps' PATH has a folder that they cannot enter: %s", r.launcher.(*native).path)
	}
	keys := filepath.Join(r.dir, "..", "keys")
	if err := os.WriteFile(keys, []byte("secret"), 0o644); err != nil {
		t.Fatal(err)
	}
	r.Start(script("a", fmt.Sprintf(`id -u; id -G; { cat %s || ls ../../instances || touch run; } 2>/dev/null`, keys)))
	if exit := r.awaitExit("a"); exit.Problem == "" || r.output() != strings.Repeat(fmt.Sprintln(r.userOf("web").uid), 2) {
		t.Errorf("exit %+v, output %q", exit, r.output())
	}
}

func TestLimitsFixedPortAndAddresses(t *testing.T) {
	r := newRig(t)
	r.Publish(order.Service{App: "db", Addresses: []string{"a:1", "b:2"}})
	instance := script("a", `nproc; echo $PORT; cat "$LODESTAR_SERVICES/db"`)
	instance.Spec.Port, instance.Spec.Resources = 8080, spec.Resources{Memory: 64 << 20, CPU: 0.5}
	r.Start(instance)
	if exit := r.awaitExit("a"); exit.Problem != "" || r.output() != "1\n8080\na:1\nb:2\n" {
		t.Errorf("exit %+v, output %q", exit, r.output())
	}
}

func TestProgramThatCannotStartSaysWhy(t *testing.T) {
	r := newRig(t)
	for name, text := range map[string]string{"lacking": "#!/no/such/shell\n", "text": "hello\n"} {
		must(0, os.WriteFile(filepath.Join(r.ReleaseFor("web", testRelease), name), []byte(text), 0o755))
	}
	for program, want := range map[string]string{"run": "write ./run", "./absent": "no such file", "./lacking": "lacks its loader, or the interpreter", "./text": "nor a script"} {
		instance := script(filepath.Base(program), "")
		instance.Spec.Command = []string{program}
		r.Start(instance)
		if exit := r.awaitExit(instance.ID); !strings.Contains(exit.Problem, want) || exit.Refused {
			t.Errorf("%s: %+v", program, exit)
		}
	}
}

func TestACommandIsNotStartedOnceItsPermitHasExpired(t *testing.T) {
	r := newRig(t)
	late, timely := script("late", "true"), script("timely", "true")
	late.StartBy, timely.StartBy = 1, time.Hour
	for _, instance := range []agent.Instance{late, timely} {
		r.Start(instance)
		if exit, refused := r.awaitExit(instance.ID), instance.ID == late.ID; exit.Refused != refused || strings.Contains(exit.Problem, "stalled") != refused {
			t.Errorf("%s: %+v", instance.ID, exit)
		}
	}
}

func TestMachineThatCannotRecordAnInstanceRefusesIt(t *testing.T) {
	r := newRig(t)
	if err := os.Remove(r.Own("instances")); err != nil {
		t.Fatal(err)
	}
	r.Start(script("a", "sleep 100"))
	if exit := r.awaitExit("a"); !exit.Refused {
		t.Errorf("exit: %+v", exit)
	}
}

func TestHealthChecks(t *testing.T) {
	r := newRig(t)
	served := script("http", "sleep 100")
	served.Spec.Health.HTTP = "/healthz"
	r.Start(served)
	server := &http.Server{Addr: loopback(r.awaitHealth("http", false).Port), ReadHeaderTimeout: time.Minute}
	server.Handler = http.RedirectHandler("/elsewhere", http.StatusFound)
	go func() { _ = server.ListenAndServe() }()
	r.awaitHealth("http", true)
	_ = server.Close()
	if event := r.awaitHealth("http", false); event.Problem == "" {
		t.Error("no problem is named")
	}

	open := script("tcp", "sleep 100")
	open.Spec.Health.TCP = true
	r.Start(open)
	listener := must(net.Listen("tcp", loopback(r.awaitHealth("tcp", false).Port)))
	r.awaitHealth("tcp", true)
	listener.Close()
	r.awaitHealth("tcp", false)

	checked := script("exec", "sleep 100")
	checked.Spec.Health.Exec = []string{"./run", `test -e "$LODESTAR_DATA/ready"`}
	r.Start(checked)
	r.awaitHealth("exec", false)
	if err := os.WriteFile(r.Path("data", "web", "ready"), nil, 0o644); err != nil {
		t.Fatal(err)
	}
	r.awaitHealth("exec", true)
}

func TestRetainAndPurgeFreeTheDisk(t *testing.T) {
	r := newRig(t)
	r.Start(script("a", `cd "$LODESTAR_DATA"; mkdir d; touch d/f; chmod 500 d`))
	r.awaitExit("a")
	kept := digest.Of([]byte("kept"))
	r.prepare(kept)
	r.Retain([]digest.Sum{kept})
	r.Purge("web", func(error) {})
	r.loop.Await(func() bool {
		left, _ := filepath.Glob(r.Path("[^u]*", "*")) // users are kept for good
		return len(left) == 1 && left[0] == r.ReleaseFor("web", kept)
	})
}
