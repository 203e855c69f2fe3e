package container

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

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

func TestKnownBugAVolumeThatBecomesALinkAfterItsCheckIsMounted(t *testing.T) {
	volume, other := filepath.Join(must(filepath.EvalSymlinks(t.TempDir())), "inner"), t.TempDir()
	must(0, os.Mkdir(volume, 0o755))
	var launch process.Launch
	launch.Spec.Volumes = []spec.Volume{{Host: volume, Path: "/inner", ReadOnly: true}}
	source := must(appMounts(launch, nil))[0].Source
	must(0, errors.Join(os.Remove(volume), os.Symlink(other, volume)))
	knownbug.Shows(t, func() error {
		if found, err := os.Stat(source); err == nil && os.SameFile(found, must(os.Stat(other))) {
			return errors.New("what runc is to mount is now the link's target")
		}
		return nil
	})
}
