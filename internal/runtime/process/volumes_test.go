package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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
		t.Skipf("cannot mount a file system: %v", err)
	}
	defer func() { _ = unix.Unmount(disk, unix.MNT_DETACH) }()
	instance := script("a", fmt.Sprintf(`cd %s; for d in . "a disk" out out/in; do touch "$d/f" 2>/dev/null && echo "$d"; done; echo end`, top))
	instance.Spec.Volumes = []spec.Volume{{Host: openDir(out, "in"), ReadOnly: true}, {Host: out}, {Host: top, ReadOnly: true}}
	r.prints(instance, "out\nend\n")
}

func TestOnlyRootsLinksLeadToAVolume(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	shared := openDir(r.dir, "..", "shared")
	private := filepath.Join(shared, "..", "private")
	must(0, os.MkdirAll(filepath.Join(private, "empty"), 0o755))
	must(0, os.Symlink("../private", filepath.Join(shared, "apps")))
	must(0, os.Lchown(filepath.Join(shared, "apps"), firstAppID, firstAppID))
	must(0, os.Symlink(filepath.Join(shared, "apps"), filepath.Join(shared, "by-way-of")))
	for id, link := range map[string]string{"a": "apps", "b": "by-way-of"} {
		instance := script(id, "")
		instance.Spec.Volumes = []spec.Volume{{Host: filepath.Join(shared, link, "empty")}}
		r.prepare(testRelease)
		r.Start(instance)
		if exit := r.awaitExit(id); !exit.Refused || !strings.Contains(exit.Problem, "shared/apps is a link") {
			t.Errorf("exit: %+v", exit)
		}
		// The link may also appear after that check.
		_ = Launch{Instance: instance}.ProvideVolumes(firstAppID, firstAppID)
	}
	var stat unix.Stat_t
	if must(0, unix.Stat(filepath.Join(private, "empty"), &stat)); stat.Uid != 0 {
		t.Errorf("root's directory was given to user %d", stat.Uid)
	}

	must(0, os.Mkdir(filepath.Join(shared, "disk"), 0o755))
	must(0, os.Symlink("../shared/./disk", filepath.Join(shared, "roots")))
	instance := script("c", fmt.Sprintf("touch %s/roots/f && echo written", shared))
	instance.Spec.Volumes = []spec.Volume{{Host: shared, ReadOnly: true}, {Host: filepath.Join(shared, "roots")}}
	r.prints(instance, "written\n")
}
