package container

import (
	"archive/tar"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/datafile"
	"lodestar/internal/runtime/process"
)

func TestAVolumeWithNoHostIsKeptAndCanBeFetched(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{Volumes: map[string]struct{}{"/srv/inner": {}}})
	app := spec.App{Stateful: true, Volumes: []spec.Volume{{Path: "/srv"}}}
	const script = "echo -n + >>/srv/text; echo -n in >/srv/inner/text; echo -n data >/lodestar/data/text; busybox ln -sf /srv/text /srv/link; busybox ln -sf /etc/passwd /srv/out; cat /srv/text"
	r.prints(image, app, script, "whole+")
	r.prints(image, app, script, "whole++")
	files := datafile.Open(r.containers.Path("data"), t.TempDir())
	files.Volumes = r.containers.Path("volumes")
	var request uint64
	for path, want := range map[string]string{
		"/srv/text": "whole++", "/srv/link": "whole++", "/srv/inner/text": "in", "/lodestar/data/text": "data", "text": "data",
		"/srv/out": "", "/etc/passwd": "", "/srv/../%mounted": "", "/text": "",
	} {
		request++
		if file, err := files.Snapshot(request, "web", path); (err != nil) != (want == "") || err == nil && file.Sum != digest.Of([]byte(want)) {
			t.Errorf("%s is not %q: %v", path, want, err)
		}
	}
}

func TestArgsFollowTheImagesEntrypoint(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{Entrypoint: []string{"sh", "-c", "echo $0 $PWD"}, Cmd: []string{"its-own"}, WorkingDir: "/etc"})
	r.Exit(r.Start(agent.Instance{App: "web", Spec: spec.App{Args: []string{"$(LODESTAR_DATA)"}, WorkingDir: "/srv"}}, image))
	if got := r.Log("web"); got != "/lodestar/data /srv\n" {
		t.Error(got)
	}
}

var likeDocker = spec.Derived{LikeDocker: true}

// ssh refuses a key that others can read once that is its user's own, and a needed app may bear the name of some other computer.
func TestAContainerOfThePreviousReleaseKeepsItsOwnersAndItsNames(t *testing.T) {
	r := newRig(t)
	app := spec.App{Needs: spec.Needs{"needed": 0}, Command: []string{"sh", "-c", "busybox stat -c %u /srv/text; busybox grep -cw needed /etc/hosts"}}
	r.Exit(r.Start(agent.Instance{App: "web", Spec: app, Env: map[string]string{"LODESTAR_SERVICE_NEEDED": "127.0.0.10:5432"}}, r.image(oci.ImageConfig{})))
	if got := r.Log("web"); got != "0\n0\n" {
		t.Errorf("the owner of root's file, and the lines that name the needed app: %q", got)
	}
}

func TestWhoeverRunsInRootsPlaceOwnsRootsFiles(t *testing.T) {
	r := newRig(t)
	const script = "(echo >/srv/text && echo >/new) 2>/dev/null && echo written || echo refused"
	plain := r.image(oci.ImageConfig{})
	r.prints(plain, spec.App{Derived: likeDocker}, script, "written")
	r.prints(plain, spec.App{Derived: likeDocker}, "cat /srv/text; echo; id -u", "whole\n65534")
	r.prints(plain, spec.App{User: "app", Derived: likeDocker}, script, "refused")

	t.Log("An image that was made for nobody keeps what it gave that user, and gets root's too.")
	given := it.File("mine", "")
	given.Uid, given.Mode = nobody, 0o600
	r.prints(it.Layout(it.Image{Layers: [][]byte{r.shell, it.Layer(given)}}).Write(t.TempDir()), spec.App{Derived: likeDocker}, "echo kept >/mine && echo >/bin/new && cat /mine", "kept")

	t.Log("A layer that is mostly nobody's is not copied, which would part a file from its second name.")
	large, second := it.File("large", strings.Repeat("x", 1<<20)), it.File("second", "")
	second.Typeflag, second.Linkname = tar.TypeLink, "large"
	large.Uid, second.Uid = nobody, nobody
	heavy := it.Layout(it.Image{Layers: [][]byte{r.shell, it.Layer(large, second, it.File("roots", ""))}}).Write(t.TempDir())
	r.prints(heavy, spec.App{Derived: likeDocker}, "test /large -ef /second && echo >/large && echo >/roots && echo >/bin/new && echo shared", "shared")
	r.checkNothingIsLeft()
}

func TestANeededAppsNameFollowsItsMachineAcrossAnAgentsRestart(t *testing.T) {
	r := newRig(t)
	var processes *process.Runtime
	restart := func() {
		config := process.Config{Loop: r.Loop, Dir: r.Dir, Read: r.Read}
		r.containers.Close()
		processes = must(process.New(config))
		t.Cleanup(processes.Close)
		r.containers = must(New(config, processes))
		r.Use(r.containers)
	}
	restart()
	app := spec.App{Needs: spec.Needs{"db": 0}, Hosts: map[string]string{"old_db": "db", "plc": "127.9.9.9"}, Derived: likeDocker}
	app.Command = []string{"sh", "-c", `while busybox sleep 0.05; do now=$(busybox grep -wE 'db|old_db|plc' /etc/hosts); [ "$now" = "$was" ] || echo $now.; was=$now; done`}
	id := r.Start(agent.Instance{App: "web", Spec: app, Env: map[string]string{"LODESTAR_SERVICE_DB": "127.0.0.10:5432"}}, r.image(oci.ImageConfig{}))
	r.awaitLog("127.0.0.10 db 127.0.0.10 old_db 127.9.9.9 plc.")
	restart()
	processes.Publish(order.Service{App: "db", Addresses: []string{"127.0.0.2:5432", "127.0.0.3:5432"}})
	r.awaitLog("127.0.0.2 db 127.0.0.2 old_db 127.9.9.9 plc.")
	processes.Publish(order.Service{App: "db", Addresses: []string{"127.0.0.2:5432", "127.0.0.3:5432"}, Spread: true})
	r.awaitLog("127.0.0.2 db 127.0.0.3 db")
	r.Stop(id)
}

func TestAPublishedPortIsTheInstancesForAsLongAsItRuns(t *testing.T) {
	r := newSerialRig(t) // another test's child would hold a closed listener for a moment
	server, other := must(net.Listen("tcp4", "127.62.0.1:0")), must(net.Listen("tcp4", "127.62.0.1:0"))
	defer server.Close()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			asked, _ := io.ReadAll(conn)
			fmt.Fprintf(conn, "%s back", asked)
			conn.Close()
		}
	}()
	published := spec.Publication{Address: "127.62.0.1", Port: other.Addr().(*net.TCPAddr).Port, To: server.Addr().(*net.TCPAddr).Port}
	app, image := spec.App{Publish: []spec.Publication{published}}, r.image(oci.ImageConfig{})
	if exit := r.Exit(r.start(image, app, "true")); !exit.Refused || !strings.Contains(exit.Problem, fmt.Sprint("publishing port ", published.Port)) {
		t.Errorf("beside another program on its port: %+v", exit)
	}
	other.Close()
	for _, word := range []string{"first", "second"} {
		id := r.start(image, app, "trap exit TERM; echo "+word+"; busybox sleep 600 & wait")
		r.awaitLog(word)
		conn := must(net.Dial("tcp4", other.Addr().String())).(*net.TCPConn)
		must(must(fmt.Fprint(conn, word)), conn.CloseWrite())
		if answer, err := io.ReadAll(conn); string(answer) != word+" back" || err != nil {
			t.Errorf("%q, %v", answer, err)
		}
		conn.Close()
		r.Stop(id)
	}
}
