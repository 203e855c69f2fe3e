package container

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/process"
)

func TestAReadOnlyVolumeCoversItsDisksAndNotItsWritableVolumes(t *testing.T) {
	r := newRig(t)
	top := t.TempDir()
	must(0, os.Chmod(top, 0o777))
	for _, name := range []string{"a disk", "out"} {
		disk := filepath.Join(top, name)
		must(0, os.Mkdir(disk, 0o755))
		must(0, unix.Mount("disk", disk, "tmpfs", 0, "mode=777"))
		defer func() { _ = unix.Unmount(disk, unix.MNT_DETACH) }()
	}
	app := spec.App{Volumes: []spec.Volume{{Host: filepath.Join(top, "out"), Path: "/top/out"}, {Host: top, Path: "/top", ReadOnly: true}}}
	r.prints(r.image(oci.ImageConfig{}), app, `cd /top; for d in . "a disk" out; do touch "$d/f" 2>/dev/null && echo "$d"; done; echo end`, "out\nend")
}

func TestADiskThatIsMountedBelowAReadOnlyVolumeLaterIsNotWritable(t *testing.T) {
	r := newRig(t)
	top := t.TempDir()
	must(0, unix.Mount("top", top, "tmpfs", 0, "mode=777"))
	defer func() { _ = unix.Unmount(top, unix.MNT_DETACH) }()
	must(0, unix.Mount("", top, "", unix.MS_SHARED, "")) // as systemd has every mount
	must(0, errors.Join(os.Mkdir(top+"/late", 0o755), os.MkdirAll(top+"/out/late", 0o755)))
	app := spec.App{Volumes: []spec.Volume{{Host: top, Path: "/top", ReadOnly: true}, {Host: top + "/out", Path: "/top/out"}}}
	id := r.start(r.image(oci.ImageConfig{}), app, `cd /top; echo up; until test -e go; do sleep 0.05; done; for d in late out/late; do touch $d/f 2>/dev/null && echo $d; done`)
	r.awaitLog("up")
	must(0, errors.Join(unix.Mount("disk", top+"/late", "tmpfs", 0, "mode=777"), unix.Mount("disk", top+"/out/late", "tmpfs", 0, "mode=777")))
	must(0, os.WriteFile(top+"/go", nil, 0o644))
	if exit := r.Exit(id); r.Log("web") != "up\nout/late\n" {
		t.Errorf("got %q and %+v", r.Log("web"), exit)
	}
}

// meddled calls a function between a launch's checks and its mounts, or between those and runc.
type meddled struct {
	*launcher
	early  bool
	meddle func()
}

func (m meddled) Plan(launch process.Launch) (process.Plan, error) {
	plan, err := m.launcher.Plan(launch)
	start := plan.Start
	if m.early {
		m.meddle()
	} else {
		plan.Start = func(cmd *exec.Cmd) error {
			defer m.meddle()
			return start(cmd)
		}
	}
	return plan, err
}

func (r *rig) newLauncher() *launcher {
	return &launcher{Tree: r.containers.Tree, kept: map[string]int{}, fallback: user{uid: nobody, gid: nobody}, sync: files.SyncDir}
}

func (r *rig) launchWith(l process.Launcher) {
	r.containers = must(r.containers.Sibling(r.containers.Tree, l))
	r.Use(r.containers)
}

func TestAVolumeThatBecomesALinkAfterItsCheckIsNotFollowed(t *testing.T) {
	r := newRig(t)
	image := r.image(oci.ImageConfig{})
	for _, early := range []bool{false, true} {
		volume, other := filepath.Join(t.TempDir(), "inner"), t.TempDir()
		must(0, errors.Join(os.MkdirAll(volume+"/mine", 0o755), os.Mkdir(other+"/others", 0o755)))
		r.launchWith(meddled{r.newLauncher(), early, func() {
			must(0, errors.Join(os.Rename(volume, volume+".old"), os.Symlink(other, volume), os.Lchown(volume, nobody, nobody)))
		}})
		exit := r.Exit(r.start(image, spec.App{Volumes: []spec.Volume{{Host: volume, Path: "/inner", ReadOnly: true}}}, "ls /inner"))
		if refused := exit.Refused && strings.Contains(exit.Problem, "inner is a link"); early && !refused || !early && r.Log("web") != "mine\n" {
			t.Errorf("early is %v: got %q and %+v", early, r.Log("web"), exit)
		}
		if _, err := os.Stat(volume + ".old/mine"); err != nil {
			t.Errorf("the volume went with the instance: %v", err)
		}
	}
	r.checkNothingIsLeft()
}

func TestAFileCanBeAVolume(t *testing.T) {
	r := newRig(t)
	file := filepath.Join(t.TempDir(), "file")
	must(0, os.WriteFile(file, []byte("text"), 0o644))
	app := spec.App{User: "root", Volumes: []spec.Volume{{Host: file, Path: "/f", ReadOnly: true}}}
	r.prints(r.image(oci.ImageConfig{}), app, "{ echo more >>/f; } 2>/dev/null; cat /f", "text")
}

func TestTheWholeMachineCanBeAReadOnlyVolume(t *testing.T) {
	r := newRig(t)
	dir := t.TempDir()
	app := spec.App{User: "root", Volumes: []spec.Volume{{Host: dir, Path: "/out"}, {Host: "/", Path: "/host", ReadOnly: true}}}
	r.prints(r.image(oci.ImageConfig{}), app, "touch /out/f /f; cd /host"+dir+"; touch g 2>/dev/null; ls", "f")
}

func TestASecondAppSharesAVolumeThatAContainerGotWithoutAGroup(t *testing.T) {
	r := newRig(t)
	image, volume := r.image(oci.ImageConfig{}), t.TempDir()
	must(0, errors.Join(os.Chmod(volume, 0o755), os.Chown(volume, 1000, 1000))) // as release 2.0 gave it
	writes := func(user string) bool {
		app := spec.App{User: user, Volumes: []spec.Volume{{Host: volume, Path: "/v"}}, Command: []string{"sh", "-c", "mkdir -p /v/dir && touch /v/dir/" + user}}
		app.Derived = app.Derive()
		return r.Exit(r.Start(agent.Instance{App: "app" + user, Spec: app}, image)).Problem == ""
	}
	if writes("7") {
		t.Error("a directory that an administrator may have set up was shared")
	}
	owner := r.start(image, spec.App{User: "1000", Volumes: []spec.Volume{{Host: volume, Path: "/v"}}}, "sleep 600")
	r.Healthy(owner)
	if !writes("7") || !writes("8") {
		t.Errorf("later apps cannot write: %s%s", r.Log("app7"), r.Log("app8"))
	}
	r.Stop(owner)
}

func TestASecondAppSharesTheVolumeOfAStoppedContainer(t *testing.T) {
	r := newRig(t)
	image, volume := r.image(oci.ImageConfig{}), t.TempDir()
	must(0, errors.Join(os.Chmod(volume, 0o755), os.Chown(volume, 1000, 1000))) // as release 2.0 gave it
	volumes := []spec.Volume{{Host: volume, Path: "/v"}}
	owner := r.start(image, spec.App{User: "1000", Volumes: volumes}, "sleep 600")
	r.Healthy(owner)
	r.Stop(owner)
	second := spec.App{User: "7", Volumes: volumes, Command: []string{"sh", "-c", "touch /v/f"}}
	second.Derived = second.Derive()
	if r.Exit(r.Start(agent.Instance{App: "second", Spec: second}, image)).Problem != "" {
		t.Error(r.Log("second"))
	}
}

func TestASecondAppSharesTheVolumeOfAContainerThatOnlyTheAgentRecalls(t *testing.T) {
	r := newRig(t)
	image, given, home := r.image(oci.ImageConfig{}), t.TempDir(), t.TempDir()
	for _, dir := range []string{given, home, r.containers.Path("data", "web")} { // as release 2.0 left them
		must(0, errors.Join(os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o755), os.Chown(dir, 1000, 1000)))
	}
	r.containers.Recall("web", spec.App{Runtime: spec.Container, Volumes: []spec.Volume{{Host: given}, {Host: home, ReadOnly: true}}})
	for _, volume := range []string{given, home} {
		second := spec.App{User: "7", Volumes: []spec.Volume{{Host: volume, Path: "/v"}}, Command: []string{"sh", "-c", "touch /v/f"}}
		second.Derived = second.Derive()
		if wrote := r.Exit(r.Start(agent.Instance{App: "second", Spec: second}, image)).Problem == ""; wrote != (volume == given) {
			t.Errorf("it wrote is %v, and the container had it to write is %v", wrote, volume == given)
		}
	}
}

// writesTo reports whether a second app can write to a volume.
func (r *rig) writesTo(volume string) bool {
	second := spec.App{User: "7", Volumes: []spec.Volume{{Host: volume, Path: "/v"}}, Command: []string{"sh", "-c", "touch /v/f"}}
	second.Derived = second.Derive()
	return r.Exit(r.Start(agent.Instance{App: "second", Spec: second}, r.image(oci.ImageConfig{}))).Problem == ""
}

// leaveTo makes a directory with one file, as release 2.0 left it to a container's user.
func leaveTo(dir string, uid int) string {
	must(0, errors.Join(os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o755), os.Chown(dir, uid, uid), os.WriteFile(filepath.Join(dir, "old"), nil, 0o644)))
	return dir
}

func TestLimitASecondAppSharesTheVolumeOfAContainerThatRelease2Removed(t *testing.T) {
	r := newRig(t)
	knownbug.Shows(t, func() error {
		if !r.writesTo(leaveTo(t.TempDir(), 1000)) {
			return errors.New(r.Log("second"))
		}
		return nil
	})
}

func TestAnAdministratorsNewDirectoryIsNotTakenForAnOldVolume(t *testing.T) {
	r := newRig(t)
	leaveTo(r.containers.Path("data", "web"), 1000)
	if r.writesTo(leaveTo(t.TempDir(), 1000)) {
		t.Error("it was shared")
	}
}
