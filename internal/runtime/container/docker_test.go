package container

import (
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

func TestAnyStopSignalReachesProcessOneAlone(t *testing.T) {
	r := newRig(t)
	const script = `for n in 2 28 37; do trap "echo $n; kill -0 \$! && exit 0" $n; done; sleep 600 & echo up; while :; do wait; done`
	for _, c := range []struct{ inImage, inSpec, want string }{{"SIGWINCH", "", "28"}, {"SIGRTMIN+3", "", "37"}, {"SIGWINCH", "INT", "2"}} {
		id := r.start(r.image(oci.ImageConfig{StopSignal: c.inImage}), spec.App{Stop: spec.Stop{Signal: c.inSpec}}, script)
		r.Healthy(id)
		r.awaitLog("up")
		if exit := r.Stop(id); r.Log("web") != "up\n"+c.want+"\n" || exit.Problem != "" {
			t.Errorf("%+v: got %q and %+v", c, r.Log("web"), exit)
		}
	}
}

func TestAContainerThatExitsAtOnceGivesItsStatus(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{})
	for range 10 {
		if exit := r.Exit(r.start(image, spec.App{}, "exit 3")); exit.Problem != "exit status 3" {
			t.Fatalf("got %+v and %q", exit, r.Log("web"))
		}
	}
}

func TestOnlyAStatefulAppKeepsItsImagesVolumesUntilAPurge(t *testing.T) {
	r := newRig(t)
	image, stateful := r.image(oci.ImageConfig{Volumes: map[string]struct{}{"/srv/": {}, "/var/lib/db": {}}}), spec.App{Stateful: true}
	const adds = "echo -n + >>/var/lib/db/rows; cat /srv/text /var/lib/db/rows"
	r.prints(image, stateful, adds, "whole+")
	r.prints(image, stateful, adds, "whole++")
	r.prints(image, spec.App{}, adds, "whole+")
	r.prints(image, stateful, adds, "whole+++")
	r.Do(func(done func(error)) { r.containers.Purge("web", done) })
	r.prints(image, stateful, adds, "whole+")
	r.checkNothingIsLeft()
}

func TestFilesVolumesDevicesAndCapabilitiesAreAsTheSpecSays(t *testing.T) {
	r := newRig(t)
	host := t.TempDir()
	app := spec.App{
		Port:    81,
		Files:   map[string]spec.File{"/srv/text": {Text: "port $(PORT)\n"}, "a": {Text: "$(LODESTAR_DATA)\n"}},
		Volumes: []spec.Volume{{Host: host, Path: "/rw"}, {Host: host, Path: "/ro", ReadOnly: true}},
		Devices: []string{"/dev/full"}, Capabilities: []spec.Capability{"NET_RAW"},
	}
	r.prints(r.image(oci.ImageConfig{}), app, `cat /srv/text $(LODESTAR_FILES)/a; echo kept >/rw/f; cat /ro/f; touch /ro/g 2>/dev/null || echo read-only
		stat -c %u /dev/full; grep CapEff /proc/self/status`, "port 81\n/lodestar/data\nkept\nread-only\n65534\nCapEff:\t0000000000002400")
	if exit := r.Exit(r.start(r.image(oci.ImageConfig{}), spec.App{Devices: []string{"/dev/absent"}}, "")); !exit.Refused {
		t.Errorf("got %+v", exit)
	}
}

func TestChecksLeaveNoZombieToAProgramThatReapsNone(t *testing.T) {
	r := newRig(t)
	id := r.start(r.image(oci.ImageConfig{StopSignal: "KILL"}), spec.App{Health: spec.Health{Exec: []string{"sh", "-c", "(sleep 600 &); (true &)"}}}, "exec sleep 600")
	r.Healthy(id)
	l, launch := &launcher{Tree: r.containers.Tree}, process.Launch{Instance: agent.Instance{ID: id}}
	launch.Spec.Health.Exec = []string{"sh", "-c", "! grep -q '^PPid:.1$' /proc/*/status"}
	if err := l.Check(t.Context(), launch); err != nil {
		t.Errorf("process 1 has been left children: %v", err)
	}
}

func TestAProgramOf32BitsRuns(t *testing.T) {
	r := newRig(t)
	const at, headers, exit42 = 0x8048000, 84, "\xb8\x01\x00\x00\x00\xbb\x2a\x00\x00\x00\xcd\x80"
	const size = uint32(headers + len(exit42))
	program := must(binary.Append([]byte("\x7fELF\x01\x01\x01"+strings.Repeat("\x00", 9)), binary.LittleEndian, []uint32{
		2 | 3<<16, 1, at + headers, 52, 0, 0, 52 | 32<<16, 1, 0, // an executable for the 386
		1, 0, at, at, size, size, 5, 4096, // its one segment
	}))
	host := t.TempDir()
	must(0, os.WriteFile(filepath.Join(host, "old"), append(program, exit42...), 0o755))
	if outside := exec.Command(filepath.Join(host, "old")); outside.Run() == nil || outside.ProcessState.ExitCode() != 42 {
		t.Skip("this machine runs no 32-bit x86 programs")
	}
	r.prints(r.image(oci.ImageConfig{}), spec.App{Volumes: []spec.Volume{{Host: filepath.Join(host, "old"), Path: "/old"}}}, "/old; echo $?", "42")
}

// It does not run beside others, since the umask is the whole process's.
func TestTheAgentsUmaskDoesNotReachAContainer(t *testing.T) {
	defer unix.Umask(unix.Umask(0o077))
	r := newSerialRig(t)
	app := spec.App{Files: map[string]spec.File{"/new/dir/a": {Text: "read\n"}}}
	r.prints(r.image(oci.ImageConfig{WorkingDir: "/work/dir"}), app, "umask; cat /new/dir/a; touch $LODESTAR_DATA/f; stat -c %a /lodestar /work", "0022\nread\n755\n755")
}

func TestAContainerGetsOnlyTheDevicesThatItWasLent(t *testing.T) {
	r := newRig(t)
	dir := must(os.MkdirTemp("/dev/shm", "lent"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	for _, name := range []string{"lent", "named"} {
		must(0, os.Symlink("/dev/full", filepath.Join(dir, name)))
	}
	app := spec.App{Command: []string{"sh", "-c", "test -c " + dir + "/lent && ! test -e " + dir + "/named"}}
	instance := agent.Instance{App: "web", Spec: app, Env: map[string]string{"LODESTAR_DEVICE_GPU": dir + "/named"}, Devices: map[spec.Resource][]string{"gpu": {"0", dir + "/lent"}}}
	if exit := r.Exit(r.Start(instance, r.image(oci.ImageConfig{}))); exit.Problem != "" {
		t.Errorf("%s: %s", exit.Problem, r.Log("web"))
	}
}
