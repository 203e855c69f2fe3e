package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

func openDir(elements ...string) string {
	dir := filepath.Join(elements...)
	must(0, os.Mkdir(dir, 0o777))
	must(0, os.Chmod(dir, 0o777))
	return dir
}

func TestAReadOnlyVolumeCoversItsDisksAndNotItsWritableVolumes(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	top := openDir(r.dir, "..", "top")
	disk, out := openDir(top, "a disk"), openDir(top, "out")
	if err := unix.Mount("disk", disk, "tmpfs", 0, "mode=777"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(disk, unix.MNT_DETACH) }()
	instance := script("a", fmt.Sprintf(`cd %s; for d in . "a disk" out out/in; do touch "$d/f" 2>/dev/null && echo "$d"; done; echo end`, top))
	instance.Spec.Volumes = []spec.Volume{{Host: openDir(out, "in"), ReadOnly: true}, {Host: out}, {Host: top, ReadOnly: true}}
	r.prints(instance, "out\nend\n")
}

func TestOnlyRootsLinksLeadToAVolume(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	open := openDir(r.dir, "..", "open")
	private := filepath.Join(open, "..", "private")
	must(0, os.MkdirAll(filepath.Join(private, "empty"), 0o755))
	must(0, os.Symlink("../private", filepath.Join(open, "apps")))
	must(0, os.Lchown(filepath.Join(open, "apps"), firstAppID, firstAppID))
	must(0, os.Symlink(filepath.Join(open, "apps"), filepath.Join(open, "by-way-of")))
	for id, link := range map[string]string{"a": "apps", "b": "by-way-of"} {
		instance := script(id, "")
		instance.Spec.Volumes = []spec.Volume{{Host: filepath.Join(open, link, "empty")}}
		r.prepare(testRelease)
		r.Start(instance)
		if exit := r.awaitExit(id); !exit.Refused || !strings.Contains(exit.Problem, "open/apps is a link") {
			t.Errorf("exit: %+v", exit)
		}
		// The link may also appear after that check.
		_ = Launch{Instance: instance}.ProvideVolumes(firstAppID, firstAppID)
	}
	var stat unix.Stat_t
	if must(0, unix.Stat(filepath.Join(private, "empty"), &stat)); stat.Uid != 0 {
		t.Errorf("root's directory was given to user %d", stat.Uid)
	}

	must(0, os.Mkdir(filepath.Join(open, "disk"), 0o755))
	must(0, os.Symlink("../open/./disk", filepath.Join(open, "roots")))
	instance := script("c", fmt.Sprintf("touch %s/roots/f && echo written", open))
	instance.Spec.Volumes = []spec.Volume{{Host: open, ReadOnly: true}, {Host: filepath.Join(open, "roots")}}
	r.prints(instance, "written\n")
}

func TestADiskThatIsMountedBelowAReadOnlyVolumeLaterIsNotWritable(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	top := openDir(r.dir, "..", "top")
	must(0, unix.Mount("top", top, "tmpfs", 0, "mode=777"))
	defer func() { _ = unix.Unmount(top, unix.MNT_DETACH) }()
	must(0, unix.Mount("", top, "", unix.MS_SHARED, "")) // as systemd has every mount
	must(0, errors.Join(os.Mkdir(top+"/late", 0o755), os.MkdirAll(top+"/out/late", 0o755)))
	instance := script("a", "cd "+top+`; echo up; until test -e go; do sleep 0.05; done; for d in late out/late; do touch $d/f 2>/dev/null && echo $d; done`)
	instance.Spec.Volumes = []spec.Volume{{Host: top, ReadOnly: true}, {Host: top + "/out"}}
	r.Start(instance)
	r.loop.Await(func() bool { return r.output() == "up\n" })
	must(0, errors.Join(unix.Mount("disk", top+"/late", "tmpfs", 0, "mode=777"), unix.Mount("disk", top+"/out/late", "tmpfs", 0, "mode=777")))
	must(0, os.WriteFile(top+"/go", nil, 0o644))
	if exit := r.awaitExit("a"); r.output() != "up\nout/late\n" {
		t.Errorf("got %q and %+v", r.output(), exit)
	}
}

// meddled calls a function between a launch's checks and its start.
type meddled struct {
	Launcher
	meddle func()
}

func (m meddled) Plan(launch Launch) (Plan, error) {
	defer m.meddle()
	return m.Launcher.Plan(launch)
}

// Without root, it is Landlock's rules that could follow the link.
func TestAVolumeThatBecomesALinkAfterItsCheckIsNotFollowed(t *testing.T) {
	r := newRig(t)
	volume, private := openDir(r.dir, "..", "inner"), openDir(r.dir, "private")
	must(0, os.WriteFile(private+"/f", []byte("the node's"), 0o644))
	r.launcher = meddled{r.launcher, func() {
		must(0, errors.Join(os.Remove(volume), os.Symlink(private, volume)))
		if os.Geteuid() == 0 {
			must(0, os.Lchown(volume, firstAppID, firstAppID))
		}
	}}
	instance := script("a", "cat "+volume+"/f")
	instance.Spec.Volumes = []spec.Volume{{Host: volume, ReadOnly: true}}
	r.Start(instance)
	if exit := r.awaitExit("a"); exit.Problem == "" || strings.Contains(r.output(), "the node's") {
		t.Errorf("got %q and %+v", r.output(), exit)
	}
}

func TestTheWholeMachineCanBeAReadOnlyVolume(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	other := must(os.MkdirTemp("/tmp", "other"))
	defer os.RemoveAll(other)
	must(0, os.Chmod(other, 0o777))
	instance := script("a", `touch `+other+`/f 2>/dev/null || echo kept; touch "$LODESTAR_DATA/f" "$TMPDIR/f" && echo written`)
	instance.Spec.Volumes = []spec.Volume{{Host: "/", ReadOnly: true}}
	r.prints(instance, "kept\nwritten\n")
}

func TestEveryAppThatNamesAVolumeCanWriteThereOrIsRefused(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	r.prepareFor("shipper", testRelease)
	run := func(app, volume, commands string) agent.Event {
		id := app + filepath.Base(volume)
		instance := script(id, "cd "+volume+" && "+commands)
		instance.App, instance.Spec.Volumes = app, []spec.Volume{{Host: volume}}
		r.Start(instance)
		return r.awaitExit(id)
	}
	for name, first := range map[string]string{"new": "touch f", "earlier": "touch f; chgrp $(id -g) .; chmod 00755 .", "closed": "touch f; chmod 700 ."} {
		volume := filepath.Join(r.dir, "..", name)
		must(0, os.Mkdir(volume, 0o755))
		if exit := run("web", volume, first); exit.Problem != "" {
			t.Fatalf("%s: the first app's exit: %+v", name, exit)
		}
		// It must not join the first app's own group, which can read that app's release.
		exit := run("shipper", volume, `mv f sent && ! id -G | grep -w $(stat -c %u .)`)
		if refused := exit.Refused && strings.Contains(exit.Problem, volume); refused != (name == "closed") || !refused && exit.Problem != "" {
			t.Errorf("%s: the second app's exit: %+v", name, exit)
		}
	}
}
